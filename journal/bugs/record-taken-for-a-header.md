# A valid record was taken for a header (Y3)

The tables tester, a model, found this regression of the joined files: a row whose unused columns held `user` and `clip`, and whose action was `like`, named three used columns. The file was refused.

A line that has a number, fits the header and is a valid record is now never a header. Omitting the second condition failed `ExportedFilesTest`: a record with the next file's header on its line is valid too.

**Cost.** A header that is also a valid record is trained as one.
