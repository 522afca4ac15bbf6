# The tags `None` and `nan` in DuckDB's CSV were dropped without a note (D4)

- **Found by** the clients tester, a model. `[None, 'a,b']` and `[nan]` lost an element, the first even with `--verbatim-ids`, so the predictions differed from those of the same table as JSON.
- **Cause.** `ListParser` took every list with a quoted element, or with only such names, for Python's. DuckDB quotes only strings with special characters, and writes a null as `NULL`.
- **Fix.** Every such omission is a note. It is an error if the file's column has another word without quotes in brackets, which Python never writes.
  With `--verbatim-ids` the element is an ID, unless the list has a string that DuckDB would not have quoted in that way.
- **Cost.** A pandas list such as `['a,b', None]` needs `--null None` beside `--verbatim-ids`, as `[None]` already did.
- **Tests.** `ListNotationsTest.readsNoneAsAVerbatimIdUnlessTheQuotesArePythons`, `notesAnOmittedNoneUnlessItIsANamedNull`, `refusesAnUnknownOrAmbiguousNotation`.
