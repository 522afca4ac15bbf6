# An empty model was miscalibrated during its first large steps (K15)

- **Found by** a developer and confirmed by the user tester, both models.
- **Symptom:** Over 90,000 events with a positive rate of 0.049, without the first three steps, the mean prediction was 0.051 at 100 events a step, 0.065 at 1,000 and 0.087 at 5,000.
- **Cause:** The global bias starts at 0, takes a quarter of a Newton step, and discounts the steps in flight. It therefore needed tens of steps, whatever their event count.
- **Failed attempt:** The first large step set the global bias to the log odds of its labels, and the steps in flight left it unchanged. The rows correct the same error in those steps, so the means overshot: 0.047 at 1,000 events a step, but 0.034 at 5,000 and 0.035 at 40,000.
- **Fix:** While a global bias is untrained, a worker estimates it from its own batch and computes all gradients at that estimate, so the rows never see the error. The owner's correction for steps in flight then moves the committed bias there. A batch needs 512 events, and 10 of each label; a large step of smaller batches still converges slowly.
- **Cost:** The first large batches of an empty model are computed twice.
- **Test:** `CalibrationTest.anEmptyModelIsCalibratedAt5000EventsAStep`.
