# A user's fifth run in a step replaced her fourth

- **Found by** a developer, a model, who read the code. In a test, the fourth category did not fall.
- **Cause:** A step kept four runs per user, and a further one overwrote the last.
- **Fix:** A step keeps the latest eight.
- **Cost:** Up to twice the solver's work for one user. In return, three of four passes visit only the constraints with a positive dual value.
- **Test:** `SkipRunsTest.eachOfFiveRunsInOneStepLowersItsCategory`.
