# GROMMET1: two machines that made the same rename were both told that they had

**How it showed.** It was a documented limit of the native mount, with no test. A test then had another machine make the rename between the kernel's lookups of the two names.
The call succeeded for a file, and for a directory within its parent. Two workers that claim a task in that way would both have it.

**Cause.** The kernel finds one file under both names, takes them for hard links, and reports success without a call to the mount.

**Fix.** Only a rename looks up two names with no check of a directory between them. If a thread finds one file in that way twice, and the first name has gone, the mount lends the file another id (`internal/mount/samerename.go`).
The kernel then asks for the rename, and gets ENOENT from the cluster.

**Tests.** `test/mount`: `OnlyOneOfTwoMachinesMakesTheSameRename` and `AFileThatIsMetUnderTwoNamesStaysOneFile`.

**Cost.** A note for each lookup, which was not measured. A rename between two links to one file takes one more round trip.

**Still open.** With `dir-cache` or `cache` the mount sees no checks of directories, and it cannot tell apart the threads outside its PID namespace.
For the first we tried asking `/proc` whether the caller is in a rename, and that passed the test. But it does not tell the old name from the new. By reading, a thread that had last looked up a file before it was moved,
and now renames it, would be lent an id too. The kernel then drops the true entry, with the paths of the programs below it. So that was taken out.
`OnlyOneOfTwoMachinesMakesTheSameRenameInACachedDirectory` is expected to fail.
