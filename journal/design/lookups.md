# Lookups that read less

*2027-01-04. In force.* An inode counts the names that it has lost, and each directory entry records that count. If the two agree, the entry is still valid, so a lookup need not read the entry's page again.

**Commits.** The winner is 3dcbc70. The loser, which trusted the file's times, is 5a2de4e; dc75e02 narrowed it, and 2b7b6b4 removed it. 2b7b6b4 also has the two cures at the end of this entry.

**The problem.** A lookup checked three pages: the directory's inode, the entry and the file's inode. Each check takes three reads on the fabric, one for each copy,
and fetches 8 KiB if the page has changed. Any create of a neighbouring name changes the entry's page. So among many front-ends that page nearly always had to be fetched again.

| Option | Outcome |
|---|---|
| Put the inode inside its entry | Not built. Every write of a checkpoint would then change a page that all front-ends share, and a handle would have to find an inode that moves |
| Keep a log of recent changes in each page, and fetch only that | Not built. A tenth of a page holds about four changes, and we estimated that, with 80 front-ends, a page gets that many on average between two visits by the same one |
| Skip the second check of pages that were fetched in order, if the file's times are old | Built in 5a2de4e, and removed. A time says when a change was prepared, not when it landed, and [a test found the wrong answer](cell-model.md) |
| **Let the inode vouch for its name** | Chosen |

Whatever takes a name from an inode changes the inode in the same transaction. So the inode can count the names that it has
lost, and an entry records that count. A front-end takes the entry from the page that it remembers, and checks the inode against the drives. If the counts agree,
the entry still stands, however old the remembered page is. This needs no clock.

`shoal bench metadata --duration 3s`, 8 cores, tmpfs, three runs each, in turn:

| | NFS, ops/s | S3, ops/s | Pages read by a front-end |
|---|---|---|---|
| Before | 40,000; 44,800; 46,200 | 27,300; 31,000; 29,200 | 155,000; 172,000; 172,000 |
| After | 45,700; 50,500; 49,600 | 28,700; 27,500; 30,900 | 117,000; 123,000; 123,000 |

S3 gains nothing in that workload, because S3 sets a file's times by a PUT. Its popular keys are replaced many times a second, so their entries must be read anyway.

## Everybody touches one file

On 20 real front-ends, setting the times of the most popular files took up to 8 s, and hundreds of requests a second were refused
as too old. But a request to set the times to now has nothing left to do, if it finds that another has done so since it began. It now writes nothing.
`go test ./test/crowd -v -run Touch` went from 1.17 s to 0.40 s with 20 front-ends, and from 6.56 s to 0.57 s with 80.

## A listing that was sometimes ten times slower

After a storm of creates, a page of READDIRPLUS took 7 ms in most runs. In other runs every page took 60 to 100 ms.

**A wrong guess.** We suspected the transport, since the profile was all small writes. But a listing fetches the leaves of its inodes in one batch, and that batch was missing most of them.
They were then read one by one.

The batch found the parent node of one key, and used it for the next keys too, as far as that node's range of keys reached. A remembered copy from before the parent had split claimed far too
wide a range. Nothing ever renewed that copy, because searches for single keys did not pass through it. Now each key is routed from the root, and any leaves that are
missed get a second batch.

In six storms (`shoal bench creates --kinds rank --spreads one --duration 2s`) the median page then took 7.3 to 9.0 ms. Before, it took 78 and 108 ms in two storms of ten.
