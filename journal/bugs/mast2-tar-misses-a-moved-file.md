# MAST2: the tar recipe left out a file that was moved meanwhile, and succeeded

A [lead](leads.md) from the tester of the operator's tools. It was shown with Linux's NFS client, on real processes.

**How it showed.** A file was moved from a directory that tar had yet to read into one that it had read. The recipe exited with 0.

**Cause.** tar notices only a change to the directory that it is in, and `--compare` looks only at what is in the archive.

**Fix.** The recipe notes the ctime of every directory before it begins, and fails unless all are the same at the end. It asks the front-end for them, and not the client's cache.

**Test.** `test/clients/nfs/linux-backup.sh`, which moves the file through another mount.

**Cost.** Two more walks of the tree, and coreutils 8.32. Any change of a name during a backup now fails it, as can one just before it in a large directory, whose times go on advancing for a short while.
