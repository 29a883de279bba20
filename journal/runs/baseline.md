# The baseline

*2027-01-04. A record of measurements, which [later ones](one-machine.md) have superseded.* We fixed one commit as the baseline: the whole system, before that day's last round of work on speed.
Later commits are compared with it by running the two in turn.

**Commits.** The baseline is 3aac1f7. It has the tag `baseline`, but a clone may lack tags, so use the hash.

These figures are from `scripts/compare.sh --brief baseline=baseline current=.`. The cluster and the load shared 32 cores, and the disk wrote 2,362 MB/s.
Each figure is one run.

| | NFS | S3 |
|---|---|---|
| Stall for 4 GiB, s | 3.58; 3.06 | 3.66; 3.10 |
| Read p99 during it, ms | 197; 119 | 116; 119 |
| Restore, MB/s | 710; 2,879 | 2,089; 2,937 |
| Warm samples, MB/s | 1,514 | 1,890 |
| Creates/s in one directory, 2,000 writers | 27,839; 29,198; 25,228 | 25,172; 23,278; 26,706 |
| Metadata ops/s, 256 workers | 50,821; 52,050; 51,180 | 37,914 |

**A wrong guess.** Our target was a third of Ceph's stall. It came from a short run on 16 cores, in which Ceph saved a checkpoint at 250 MB/s.
With 32 cores, a faster disk and a checkpoint of 4 GiB, Ceph saved at 900 MB/s. The disk leaves no room to be three times faster than that.
