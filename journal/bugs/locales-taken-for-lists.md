# Locales in a list column were refused

- **Found by** a reviewing model, with `de-de`, `fr-fr` and `en-us`.
- **Cause.** One element sufficed to show that a part occurs both first and last.
- **Fix.** Elements with equal ends are no such evidence.
- **Cost.** Hyphenated lists that all end with their first ID are read as single IDs, unless their parts also occur alone.
- **Test.** `AmbiguousFilesTest.acceptsUuidsAndSlugsInAListColumn`.
