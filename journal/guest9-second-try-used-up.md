# GUEST9: Linux 6.12 could not append to a file in a directory that another machine had replaced

Found by a tester of the clients. The fix for [USER6](user6-create-skips-truncation.md) had caused it.

**How it showed.** After `rm -r out; mkdir out; echo x >out/log` elsewhere, `>>out/log` got `ESTALE`, ten times of ten.

**Cause.** Linux repeats an open only once. The old directory's handle used that up, so the deliberate refusal of its CREATE in the new one reached the program.

**Fix.** A client whose CREATE has met a stale directory is not refused for that name in the next 5 s, or until it looks the name up, as an older Linux does in its second try (`nfs/existing.go`).
Behind a balancer that is stored beside the export's root, as the refusals are beside their directories.

**Tests.** `internal/nfs`: `LinuxIsNotRefusedInTheTryThatAStaleDirectoryHasLeftIt` and `LinuxIsNotRefusedInThatTryThroughAnotherFrontend`.

**Cost.** Behind a balancer, a write for each such stale CREATE, and one more read for each CREATE of a file with bytes. No format has changed.
If an older Linux's LOOKUP goes through another front-end, the exemption lasts its whole 5 s, in which that machine is not guarded against USER6 for that one name.
