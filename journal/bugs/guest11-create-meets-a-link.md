# GUEST11: an older Linux's `open` gets EEXIST without `O_EXCL`

A tester saw it on Linux 6.1. It loses nothing, and is open.

**How it shows.** The kernel has found a name absent. Another machine makes a symbolic link or a directory there. `open(O_CREAT)` then gets EEXIST, where it should follow the link, or get EISDIR.

**Cause.** Before 6.10, Linux does not look such a name up again, as in [USER6](user6-create-skips-truncation.md). It sends an UNCHECKED CREATE, which can only succeed for a regular file, and passes the refusal on.
`internal/nfs`: `LinuxIsMadeToLookUpALinkThatItsCreateHasMet` is marked. It sends that kernel's calls, and boots none.

**The likely fix, which was not built.** Answer the first try with `NFS3ERR_STALE`, as `warnOfExisting` does for a file with bytes. But a newer Linux sends such a CREATE for every name that it has not cached.
It would spend its one repetition on each link, which widens [GUEST9](guest9-second-try-used-up.md). That needs a trial on both kernels.
