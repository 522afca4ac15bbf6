# The error for `['surf', None]` advised an option without effect

- **Found by** a tester, a model, as a lead. A unit test confirmed it.
- **Symptom.** In a column that also has `[jazz]`, the error advised `--verbatim-ids`. With that option, the same error followed.
- **Cause.** The option does not apply to a list with [Python's quotes](list-elements-named-none.md), but the message was fixed.
- **Fix.** The error names the option only if it reads that list's element as an ID.
- **Cost.** One list per file and column is parsed twice.
- **Tests.** `ListNotationsTest.advisesOnlyANamedNullForNoneBesidePythonQuotes` and `advisesVerbatimIdsIfThatReadsNoneAsAnId`.
