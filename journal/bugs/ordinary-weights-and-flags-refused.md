# Ordinary weights, flags and labels were refused

**Found by** the user tester, a model. Files were refused for an objective's weight of 0, a flag such as `1.000`, and `np.float64(12.08)` in `labels`. The error for `14,25` suggested only `--skip-invalid`.

**Cause.** Weights per objective had the API's range, flags had a fixed list of spellings, and only lists knew NumPy's scalars.

**Fix.** A weight of 0 omits its label, and a row without any remaining label is skipped and counted. Beside an action it is still refused, because the cluster derives those labels.
Flags are parsed as labels are, and objects share the lists' handling of NumPy. A decimal comma stays invalid, since `1,200` has two readings, but the error names it and the remedy.

**Cost.** Rows that `--skip-invalid` omitted are now events, so such an input is another replay than in the previous release. The changelog has the upgrade step.

**Tests.** `LabelColumnsTest.objectiveWeightOfZeroOmitsItsLabel`, `readsDecimalFlags` and `readsNumPyScalarsInObjects`, and `NumericColumnsTest.namesTheNotationOfARefusedNumber`.
