# A renamed second header was skipped as an invalid row (remainder of U11)

- **Found by** the developer of the first fix, a model. With `--skip-invalid`, the lines below `tag_ids,user_id,action` were read in the first header's order.
- **Cause.** A later header needed two used names.
- **Fix.** An invalid row without a number or a label is a header if it repeats any name of the current one, or if it has a distinct text for each used column where an earlier row had several numbers. It stops the command.
- **Cost.** A garbage row of that form cannot be skipped.
- **Tests.** `AmbiguousFilesTest.refusesARenamedAndReorderedHeaderEvenWhenSkipping` and `skipsAnInvalidRowThatIsNoHeader`.
