# Three kinds of number are misread

**Found by** the user tester, a model. A pandas or Polars duration in Parquet is read in its storage unit, `--null -1` misses `-1.0`, and `34.500` among semicolons is 34.5. None had a note.

**Cause.** A duration's unit is only in the Arrow metadata, which the reader ignores. `--null` compares texts. Each number is parsed without regard to its column.

**Still open.** The values are unchanged. A replay is identified by its parsed events, so another reading would train a repeated or resumed replay twice.

- `AmbiguousNumbers` notes a value that equals a numeric `--null` in another notation, except in a list. It also notes a column of numbers in which every point fits a thousands separator,
  if the file has semicolons or the column also has an integer.
- `ArrowDurations` reads the stored Arrow schema with `arrow-format`, which adds 230 kB to the distribution. A note names each used duration and its unit, also in a struct, list or map.

**Cost.** One search for a point per number, until its column has a certain decimal point. With a numeric `--null`, each value is parsed once more. Neither was timed.

**Tests.** `NumericColumnsTest.notesAnotherNotationOfANullNumber` and `notesAColumnWhosePointsMayBeThousandsSeparators`, `ArrowDurationsTest` and `ParquetRecordReaderTest.reportsAUsedColumnWhoseArrowTypeIsADuration`.
Expected to fail: `nullNumberMatchesInEveryNotation` and `readsThousandsSeparatorsAmongSemicolons`.
