# SILT4: once a tree had been restored from `NAME.not-removed-*`, later restores of its path were refused

Found while settling a lead of a tester of the operator's tools.

**How it showed.** `run/step` was removed at once, and later all of `run`, whose log came back aside. `shoal trash restore run` put it right. After `rm run/w`, the same command was refused.

**Cause.** `step` stayed in the trash under the other name, and was taken for the rest of a tree whose live part had gone.

**Fix.** If the other name has been emptied and removed, whole trees that are left under it do not stand in the way of anything that was deleted later.

**The lead itself** was that a restore is refused for good if a user removes `NAME.not-removed-*`. It is refused, but the error names that path, and a restore of that leads to every file. Its text was wrong, and has been mended.
To go on without the tree would look like success.

**Tests.** `test/projects`: `ATreeThatWasPutBackAsideStopsNoLaterRestore` and `ARestoreSaysWhereATreeIsWhosePartWasPutBackAsideAndRemoved`.

**Cost.** None.
