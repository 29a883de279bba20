# TREE6: a restore still nested projects

Found by the tester of the fix.

**How it showed.** A project was renamed to the path above a removed one, which was then restored inside it.

**Cause.** [FS13's fix](fs13-directories-above-projects.md) keeps the directory above, and a restore merged that into the one that had its name.

**Fix.** It is not merged into a project, and what was below it is reported as skipped. It cost nothing.

**Test.** `TestAProjectIsNotRestoredIntoOneThatHasTakenItsPlace`, in `test/projects`.
