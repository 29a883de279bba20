# ADMIN3: after one old drive was put back, status said again and again that sound drives rotted

**How it showed.** As files were created, drives that nothing had touched were reported as rotting, and verified. The tester of the operator's tools found it.

**Cause.** The old drive kept [another group's pages](admin1-pages-of-another-group.md). A mender took such a garbled header as proof that the cell had been written, and blamed the Full members that held zeros.

**Fix.** Zeros are blamed only if some member has a version.

**Test.** `internal/cell`: `AGarbledHeaderInAnUnusedCellCastsNoDoubtOnOtherDrives`.

**Cost.** None.
