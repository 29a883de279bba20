# TILLER2: the tar restore succeeded without attributes that it could not set

**Found by** the tester of the operator's tools.

**How it showed.** A file with over 4 KiB of extended attributes was restored onto ext4. The recipe exited with 0, and the file had none.

**Cause.** tar only warns of that, and its `--compare` does not look at attributes.

**Fix.** The recipe fails if the extraction prints anything.

**Test.** `test/mount`: `TheRecipeForBackingUpOnlyWhatHasChanged`.
