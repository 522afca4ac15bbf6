# A snapshot after `recover` lacked offsets, and its restore trained a topic twice (D2)

**Found by** the third clients tester, a model: after `restore --rewind-sources`, 1,200 of 1,200 records were trained twice.

**Cause.** The repair had removed the source. A rewind took a source that the snapshot lacked for a later one, and set it to 0.

**Fix.** The snapshot carries the repair's marker. With a marker, a rewind removes such a source, so its consumer asks for `--skip-to`. A restore stores the marker in every partition.

**Cost.** While the marker exists, a source that really began after a snapshot also needs `--skip-to start` after a rewind.

**Test.** `RestoredSourcesTest.rewindRemovesASourceWhoseOffsetWasLostAtTheSnapshot`.
