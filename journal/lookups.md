# Lookups that read less

**The problem.** A lookup checked three pages: the directory's inode, the entry and the file's inode. Each is three Ops,
and 8 KiB if it has changed. Any create beside a name changes the entry's page, so among many front-ends it was nearly always fetched again.

| Option | Outcome |
|---|---|
| Put the inode inside its entry | Not built. Every write of a checkpoint would then change a page that all front-ends share, and a handle would have to find an inode that moves |
| Keep a log of recent changes in each page, and fetch only that | Not built. A tenth of a page holds about four changes, which by estimate is just the mean between one front-end's visits among 80 |
| Skip the second check of pages that were fetched in order, if the file's times are old | Built in 5a2de4e, and removed. A time says when a change was prepared, not when it landed, and [a test found the wrong answer](cell-model.md) |
| **Let the inode vouch for its name** | Chosen |

Whatever takes a name from an inode changes the inode in the same transaction. So the inode counts the names that it has
lost, and an entry records that count. If they agree, the entry still stands, however old the hint that it came from. It needs no clock.

`shoal bench metadata --duration 3s`, 8 cores, tmpfs, three runs each, in turn:

| | NFS, ops/s | S3, ops/s | Pages read by a front-end |
|---|---|---|---|
| Before | 40,000; 44,800; 46,200 | 27,300; 31,000; 29,200 | 155,000; 172,000; 172,000 |
| After | 45,700; 50,500; 49,600 | 28,700; 27,500; 30,900 | 117,000; 123,000; 123,000 |

S3 gains nothing in that mix, where a touch is a PUT. Its popular keys are replaced many times a second, so their entries must be read anyway.

## Everybody touches one file

On 20 real front-ends, setting the times of the most popular files took up to 8 s, and hundreds of requests a second were refused
as too old. But a touch that finds another made since it began has nothing left to do. `go test ./test/crowd -v -run Touch`:
1.17 s became 0.40 with 20 front-ends, and 6.56 s became 0.57 with 80.

## A listing that was sometimes ten times slower

After a storm, a page of READDIRPLUS took 7 ms in most runs and 60 to 100 ms in others, from start to end. I suspected the transport,
since the profile was all small writes. But the batch of inodes' leaves was missing most of them, and they were then read one by one.
The batch used one key's parent for the next keys too, as far as its fences claimed. A hint from before that parent split claimed far too
much, and nothing ever renewed it, because every single search went round it. Each key is now routed from the root, and any that are
missed get a second batch. In six storms (`shoal bench creates --kinds rank --spreads one --duration 2s`) the median page took 7.3 to 9.0 ms; before, two of ten took 78 and 108.
