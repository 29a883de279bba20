# LIMIT26: a removed lock file admits two holders

The review of 613619b0 proposed a refusal for what is left of [USER7](user7-removed-lock-file.md). **It was built and undone, and the bug is open.**

**Tried.** If a file was locked exclusively when Linux hid it, a record said by whom. A lock that was then granted to another process of that machine was taken back, and failed with ESTALE.
That passed its test, which played Linux's part. It had not been run under Linux.

**Why it was undone.** The tester of NFS ran it under Linux, and found [WIRE1](wire1-correct-lock-files-refused.md) and [WIRE2](wire2-refused-lock-drops-an-older-one.md). They take only plain use, and are worse than this bug.
A server cannot tell a waiter that will check the file's inode number, which is safe and common, from one that will check its links.
