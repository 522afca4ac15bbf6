# Emptying or deleting the token file revoked nothing (K39)

**Found by** reading, and shown by the stress tester, a model: the removed token still deleted rows 5 s later.

**Cause.** A blank or missing file was taken for an editor's intermediate state, however long it lasted.

**Fix.** A file that is blank, missing or inaccessible at two consecutive polls, and at every read between them, revokes all tokens.

**Cost.** That revocation takes up to 2 s. A node whose file is deleted by mistake refuses every call that needs a token until the file is back.

**Tests.** `TokenRotationTest.acceptsEveryLineAndRevokesTheLastToken`, which replaces an assertion of the old behavior, and `keepsTheTokensOfAFileThatIsBlankAtNoTwoConsecutivePolls`.
