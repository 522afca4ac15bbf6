# A trained clip of a skipped category stayed first

- **Found by** a clients tester, a model: of two trained clips, the first stayed first for 15 to 42 of 300 users.
- **Cause:** The category went 0.5 of logit below the others, and the terms of two clips and their authors often differ by more.
- **Partial fix:** The margin for successive skips within a session is 1.25 until the user's next event.
- **Rerun:** On real processes, the first clip stayed first for 1 to 13 of 300 users per round.
- **Cost:** The user's other logits change by about 0.8 instead of 0.5 until then.
- **Test:** `SkipRunsTest.theMarginIsLargestDirectlyAfterSuccessiveSkips`.
- **Failed attempts:** A margin of 1 or 1.5 for all four events cost 0.001 and 0.003 of synthetic AUC, beyond the bound of `SequentialEvaluatorTest`. A margin of 1.25 for runs across a pause raised KuaiRand's log loss above its bound of 0.5745.
- **Open:** No margin covers every pair. The benchmark's clips differ by up to 3 of logit, and `ThreeSkipsTest.theFirstOfTwoTrainedClipsBecomesTheSecond` fails for 17% of its users, against 27% before.
