# NAMES4: a PUT just after the DELETE of a deep key took seconds

Found by the review of 613619b0. At a depth of 100 it took 13 s, against 0.4 s for the first PUT.

**Cause.** A PUT follows its key through the directories that were lately pruned, to meet their stamps. It starts again after each directory that it makes, and each attempt repeated the whole walk.

**Fix.** A request remembers which pruned directories it has looked into, and for which key. Nothing changes in those.

**Price.** None. **Test.** `TestAPutJustAfterTheDeleteOfADeepKeyIsNotMuchSlower` in `internal/fs`, in virtual time.
