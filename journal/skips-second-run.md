# A second run of skips undid the first (G1)

- **Found by** a clients tester, a model: after runs of two categories in one batch, the first one's rank among six did not fall for 52 of 400 users.
- **Cause:** The second category had to end below the first too, and the least change for that raises the first.
- **Partial fix:** The categories of one step's runs have no constraints between them, and are solved in turn four times. On real processes 6 of 400 users remain, against 2 without a second run.
- **Cost:** Four times the solver's work for a user with several runs in one step.
- **Open:** Solving in turn converges slowly. Of the test's 200 users, 45 failed before, and 17, 10 and 4 fail with 4, 8 and 64 passes; one solver for all constraints was not tried. A run in a later step ignores the earlier one, and 41 fail.
- **Tests:** `ThreeSkipsTest.aSecondRunInTheSameStepKeepsTheFirstCategoryLowForMostUsers`. `aSecondRunInTheSameStepKeepsTheFirstCategoryLow` and `aSecondRunInTheNextStepKeepsTheFirstCategoryLow` are expected to fail.
