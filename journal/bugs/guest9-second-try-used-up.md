# GUEST9: Linux 6.12 could not append to a file in a directory that another machine had replaced

Found by a tester of the clients. The fix for [USER6](user6-create-skips-truncation.md) had caused it.

**How it showed.** After `rm -r out; mkdir out; echo x >out/log` elsewhere, `>>out/log` got `ESTALE`, ten times of ten.

**Cause.** Linux repeats an open only once. The old directory's handle used that up, so the deliberate refusal of its CREATE in the new one reached the program.

**An attempt, which was undone.** A client whose CREATE had met a stale directory was not refused for that name, in any directory, for 5 s or until it looked the name up. That mended the case under Linux 6.12.
But its tester found SHELF2: if the directory has simply gone, Linux 6.1 never looks the name up, and USER6 was back for those 5 s. A file kept its old tail, five times of five. Wrong data is worse than an error.
`LinuxIsStillToldOfAFileAfterItHasMetAStaleDirectoryElsewhere` guards against that, and a marked test shows GUEST9.

**The second attempt narrows it.** Only Linux 6.10 or later puts a size in a CREATE, and that one never skips `O_TRUNC`. So a connection that has brought such a CREATE is not refused any more.
One `open(path, "w")` of a new file is enough. A connection has one kernel, so an older one cannot be mistaken for it. `ALinuxThatHasShownThatItTruncatesIsNotRefused` is the test. It costs a set of connections in memory.

**What is left** is a connection that has brought none yet. Up to the CREATE that matters, the two kernels then send the same calls.
To waive the refusal in the directory that the next LOOKUP finds was not built, since it would bring SHELF2 back: a program whose working directory has gone makes no LOOKUP in its second try, so its next open would take the waiver.
