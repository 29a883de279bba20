# AUDIT11: a file that was moved into a full project could be extended past its quota

Found by the audit of 7fcd523.

**How it showed.** A front-end that had last seen the file in another project acked one extending WRITE.

**Cause.** `Write` asked about the quota only in its first attempt, which runs on hints.

**Fix.** It asks in every attempt, until the project that the commit checks has allowed it.

**Tests.** `TestAFileThatWasMovedIntoAFullProjectCannotBeExtended`, in `test/projects`.

**Cost.** None.
