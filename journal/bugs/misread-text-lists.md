# Text lists that became one ID (U8)

- **Found by** the user tester, a model. `[surf pasta]`, `set()` and `surf/pasta` each became one string ID.
- **Cause.** Any text without a known separator was an element.
- **Fix.** `ListParser` knows the empty lists and constructors of Python, R and Scala, and refuses other brackets and quotes. One value cannot show whether `a/b` is one ID,
  so `SeparatorDetector` judges the column. It refuses a character inside elements if no list has the assumed separator, or if more lists have that character and its neighbors
  also occur as elements. Otherwise the character is a note, unless it is usual inside a word.
- **Cost.** A list column that never has two elements, and has IDs such as `r&b` or `[live set]`, needs `--list-separator`. [Hyphens](lists-joined-by-hyphens.md) needed a further rule.
- **Tests.** `ListNotationsTest.refusesAnUnknownOrAmbiguousNotation`, `readsAKnownNotation`.
