# Quotes after a space became a part of a string ID

- **Found by** a reviewing model. `like, "ann"` was accepted without a note.
- **Cause.** A quote opens a value only directly after the delimiter, and the reader trimmed the space afterwards.
- **Fix.** Such a value in a used column makes its row invalid.
- **Cost.** IDs that do begin with a quote, after a space, need `--no-quoting`.
- **Test.** `AmbiguousFilesTest.refusesAQuotedIdAfterASpaceButNotAnUnusedValue`.
