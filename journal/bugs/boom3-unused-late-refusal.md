# BOOM3: a late refusal that was left unused refuses a rightful call

It was [a lead](leads.md) from reading, and was shown with `--as-on-old-linux`.

**How it shows.** A squashed root is in a directory that it may use, below one that it may not search. It calls `mkdir` with the whole path of its own directory. Its next call in that directory gets EACCES, once.

**Cause.** Before Linux 7.3 the mount confirms such a lookup, and refuses the thread's next request for the directory in its place (`refused.go`, for [GULL2](gull2-refused-lookup-drops-entry.md)). A `mkdir` makes no such request, so the refusal falls on the next system call.

**Fix.** A request does not say which system call it belongs to, so no refusal may be put off. [It is now given at once](gull2-refused-lookup-drops-entry.md#the-refusal-is-given-at-once).

**Test.** `test/mount`: `ARefusedRootMayStillUseTheDirectoryThatItIsIn`.
