# Many runs among 512 categories delayed an owner

- **Found by** a developer, a model, who read the code. In one process, a user with four runs in a step took 3.6 ms.
- **Cause:** Every pass of the solver visited each pair of a run and a category.
- **Fix:** Three of four passes visit only the constraints with a positive dual value, and the solver stops when it has converged. Eight runs take about 3 ms.
- **Cost:** None that was measurable in the ranks.
- **Test:** None, because only the time differs. On real processes, 9,600 skips that all belonged to runs were reflected after 0.9 to 3.2 s, against 0.2 s for positive events, and the cluster stayed healthy.
