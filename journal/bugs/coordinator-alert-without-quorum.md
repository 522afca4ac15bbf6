# `TuvaluCoordinatorMissing` did not fire when two coordinators stopped together (Q6)

- **Found by** the operator tester, a model.
- **Symptom:** With one coordinator alive, only `TuvaluNoController` fired.
- **Cause:** The rule counted the members of the latest placement, which cannot change without a quorum.
- **Fix:** While no controller acts, the rule also counts the coordinators that respond to scrapes.
- **Limit:** If Prometheus does not scrape the coordinators, the alert accompanies every `TuvaluNoController` that lasts a minute.
- **Cost:** The further alert that the limit describes.
- **Test:** Two cases in `deploy/alerts.test.yml`.
