# An empty model is miscalibrated during its first large steps (K15, open)

- **Found by** a developer and confirmed by the user tester, both models.
- **Symptom:** Over 90,000 events with a positive rate of 0.049, without the first three steps, the mean prediction is 0.051 at 100 events a step, 0.065 at 1,000 and 0.087 at 5,000.
- **Cause:** The global bias starts at 0, takes a quarter of a Newton step, and discounts the steps in flight. It therefore needs tens of steps, whatever their event count.
- **Failed attempt:** The first large step set the global bias to the log odds of its labels, and the steps in flight left it unchanged. The rows correct the same error in those steps, so the means overshot: 0.047 at 1,000 events a step, but 0.034 at 5,000 and 0.035 at 40,000. One test each of `HotRowTest` and `ThreeSkipsTest` failed too. A fix must also remove that error from the rows' gradients, which their owners apply independently.
- **Test:** `CalibrationTest.anEmptyModelIsCalibratedAt5000EventsAStep` is expected to fail.
