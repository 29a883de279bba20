# ADMIN4: a file stopped counting when its name outside the project was renamed

Found by the tester of the operator's tools.

**How it showed.** `ln /p/f /out/f`, `project add /p`, `mv /out/f /out/g`, `rm /out/g`: the project was said to be empty.

**Cause.** A rename gave the file its directory's project, even if it had other names.

**Fix.** A file with several names keeps its project.

The reverse is still open: if the name inside is the one that is removed, the file goes on counting. Nothing says where its other names are.

**Tests.** `TestAFileStaysInItsProjectWhenItsNameOutsideIsRenamed`, in `test/projects`.

**Cost.** None.
