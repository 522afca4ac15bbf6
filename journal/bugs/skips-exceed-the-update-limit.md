# The reaction to skips exceeds the limit of an update

- **Found by** a developer, a model, who compared the code with the documented limit of 1 per weight and step.
- **Cause:** The [fix for several objectives](skips-with-several-objectives.md) removed the limit from the reaction.
- **Failed attempt:** The solver took the limit as 16 further constraints, with 200 passes, so that no clipping changed the direction. With three objectives, 3.9% of the requests with six
  candidates kept the rank, against the documented 0.7%. Spreading the change over several steps cannot help, because `min_token` is satisfied by the first.
- **Fix:** From 16 dimensions, the change is scaled to the limit, and a [penalty](skips-among-trained-clips.md) adds the rest.
- **Test:** `SkipRunsTest.aRunChangesEachWeightByAtMostOne`.
- **Open:** A smaller row cannot hold eight penalties, so the rank takes precedence there.
