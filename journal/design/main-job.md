# The main job, and its target

*2027-01-04. In force.* Shoal is built for the training cycle, and is judged by one number: how long a checkpoint stalls the job.
The target is to store 3 TB in 15 s while half the reads are still served, and to lose little time when a front-end dies.

Commits: 1539d05 built the benchmark of this job. There was no rival design.

**The job.** 4,000 clients read a corpus without pause. Every 20 minutes, 2,000 of
them stop training and write 3 TB into one directory; one then renames a manifest
into place. The checkpoint is sometimes restored, and an old one is deleted.

**The number.** The stall: from the first create until the manifest is in place,
also when a front-end dies midway. GPUs idle for all of it, so a minute's stall is 5%
of the cluster, and 15 s is 1.25%. The target is 3 TB in 15 s, with half the reads
still served. On one machine, the target is to write data plus parity at 80% of the disk's
durable bandwidth, and to take at most a second more when a front-end is killed.

**What follows from it.**

- The stall ends with the slowest writer, so tails matter more than medians, and
  nobody may wait out a lease. Hence [no lock manager](no-lock-manager.md).
- A checkpoint is several times the write buffer, and going through three copies
  and then parity would cost over four times its bytes. So large writes go
  straight to [stripes](stripes.md).
- It starts with thousands of creates in one new directory. So a create must not
  write the directory, and names are spread over [lanes](lanes.md).
- A checkpoint is deleted as a whole, so space can be freed a whole segment at a time, with little copying.

**How it is measured.** `shoal bench train`, which speaks only NFS and S3 and checks
every byte: see [the load generator](load-generator.md). [The baseline](../runs/baseline.md)
has the first figures, and [the stall](checkpoint-stall.md) what was done about them.
