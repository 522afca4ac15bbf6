# `consume` dropped a misspelled label

A model tester produced 200 records with `lkie` beside a correct label. They were trained without it, with one log line and no dead letter, although HTTP refuses the same event.

The decoder skipped unknown fields at any depth. It now skips only those of the event itself, which other readers of the topic may need, and refuses `weight_OBJECTIVE` among them.
`JsonEventDecoderTest.refusesALabelOrAWeightThatWouldHaveNoEffect` replaces the two tests of the skipping. A producer that sends labels of other models must now omit them; the changelog says so.
