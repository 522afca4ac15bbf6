# A file of swipes was refused beside a file of late labels

**Found by** the user tester, a model. If the swipes had any unused column, `evaluate` and `replay` took it for a renamed `late`. The suggested separate commands sent all late labels as one burst.

**Cause.** The comparison of the files' columns assumed that all files hold the same kind of event.

**Fix.** If every file with the column `late` has only late events, the other files may lack `late`, and the late files may lack labels. A note names the unused columns.
Exempting `late` always was rejected: a renamed flag in a file of mixed events would train its late events as swipes. That case, and a renamed feature, are still refused.

**Cost.** If one file of only late events has `late` and another has it under a different name, the refusal has become a note.

**Tests.** `AmbiguousFilesTest.acceptsSwipesAndAFileOfLateLabelsWithUnusedColumns` and `refusesARenamedColumnBesideLateLabels`.
