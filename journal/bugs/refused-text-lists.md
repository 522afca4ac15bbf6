# The string lists of common CSV writers (U10)

- **Found by** the user tester, a model. `['surf' 'pasta']`, `['chef\'s', pasta]`, `{jazz,"live set"}` and `['surf', None]` were refused.
- **Cause.** Any list with a quote went to a JSON parser.
- **Fix.** `QuotedListTokenizer` reads quoted and unquoted elements, with the escapes and nulls of those writers. Files that pandas 3.0 and DuckDB 1.5 wrote gave the metrics of their JSON source.
- **Cost.** None.
- **Tests.** `ListNotationsTest.readsAKnownNotation`, `readsAListOfIntegers`.
