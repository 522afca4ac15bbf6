# A valid partitioned directory was refused as rounded

- **Found by** a reviewing model, in the code. Among thousands of files with one long ID each, one ID ends in four zeros by chance, and its file was refused. Files with one rounded 18-digit ID each gave only a note.
- **Cause.** `RoundingDetector` judged each file alone, with a fixed threshold.
- **Fix.** It judges at the end of the input, multiplies a file's probability by the number of samples, and also samples across files.
- **Cost.** The error comes after the whole input is read. A rounded file with one or two IDs among many exact files is a note at most.
- **Test.** `AmbiguousFilesTest.judgesTheIdsOfAllPartitionsTogether`.
