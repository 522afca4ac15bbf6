# An unknown name in `labels` made a Kafka record invalid

- **Found by** the clients tester, a model, by reading. The manual says that unknown fields are ignored.
- **Cause:** Only the fields of the outermost object were skipped.
- **Fix:** An unknown label is skipped too. A record that is left without a label or an action stays invalid. So does one whose label differs from an objective only in letter case, which would otherwise be lost without a report.
- **Cost:** A misspelled label beside a correct one is ignored, and so is a misspelled weight. The consumer logs each such name once, and files give a note.
- **Test:** `JsonEventDecoderTest.ignoresAnUnknownLabelBesideAKnownOne`.
