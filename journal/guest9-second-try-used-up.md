# GUEST9: Linux 6.12 could not append to a file in a directory that another machine had replaced

Found by a tester of the clients. The fix for [USER6](user6-create-skips-truncation.md) had caused it.

**How it showed.** After `rm -r out; mkdir out; echo x >out/log` elsewhere, `>>out/log` got `ESTALE`, ten times of ten.

**Cause.** Linux repeats an open only once. The old directory's handle used that up, so the deliberate refusal of its CREATE in the new one reached the program.

**An attempt, which was undone.** A client whose CREATE had met a stale directory was not refused for that name, in any directory, for 5 s or until it looked the name up. That mended the case under Linux 6.12.
But its tester found SHELF2: if the directory has simply gone, Linux 6.1 never looks the name up, and USER6 was back for those 5 s. A file kept its old tail, five times of five. Wrong data is worse than an error.
`LinuxIsStillToldOfAFileAfterItHasMetAStaleDirectoryElsewhere` guards against that, and a marked test shows GUEST9.

**What is left to try.** Waive the refusal only in the directory that the client's next LOOKUP finds, and end that at a LOOKUP which finds nothing. That was not built.
