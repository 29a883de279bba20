# The baseline

The tag `baseline` is commit 3aac1f7: the whole system, before the last round of work on speed.

`scripts/compare.sh --brief baseline=baseline current=.`, on 32 cores with the load, and a disk that wrote 2,362 MB/s.
Each figure is one run. [Performance](../docs/performance.md) has later ones, of both, taken in turn.

| | NFS | S3 |
|---|---|---|
| Stall for 4 GiB, s | 3.58; 3.06 | 3.66; 3.10 |
| Read p99 during it, ms | 197; 119 | 116; 119 |
| Restore, MB/s | 710; 2,879 | 2,089; 2,937 |
| Warm samples, MB/s | 1,514 | 1,890 |
| Creates/s in one directory, 2,000 writers | 27,839; 29,198; 25,228 | 25,172; 23,278; 26,706 |
| Metadata ops/s, 256 workers | 50,821; 52,050; 51,180 | 37,914 |

**A wrong guess.** The target of a third of Ceph's stall came from a short run on 16 cores, in which Ceph saved 250 MB/s.
With 32 cores, a faster disk and 4 GiB it saved 900, and the disk leaves no room to be three times faster.
