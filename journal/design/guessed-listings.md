# Listings that guess from hints

*2027-01-10. In force.* A page of a listing is first made from hints. All the leaves that this leads to are then read in one round trip, and no leaf of a scan is read alone.
No format changes. The code is `txn/guess.go`, `txn/view_ahead.go`, `fs/name_list.go` and `fs/object_listahead.go`.

## The problem

On 128 machines 60,000 names took 7.5 s to list over NFS, and 10 to 14 s over S3, where [virtual time](long-round-trips.md) had promised 1.5.
A page took three trips over NFS and five over S3, each as slow as the slowest enclosure. We took that for the cause. It was the smaller of three.

## What the simulation had lacked

**Lanes that span leaves.** Its 60,000 names were short and had no request ids, so each lane fitted in one leaf. A real storm's do not. Only the first leaf of a lane was
read in the batch, and each further one took a trip of its own. With one trip for a page, the machines still took 8.2 and 9.4 s for 95,757 names, and **8 s to list the directory once it was empty.**

That was also a hang. The last DELETE of such a directory scans it twice in order to prune it. That outlasted the client's 10 s, and each retry began again.
It was as old as wide directories, and showed only when a storm first made so many keys.

**Stale parents.** A leaf that had split was searched for alone, with two or three trips for each parent. The first S3 page after a storm took 484 ms in virtual time, and now takes 50.

## Each change by itself

| Change | Round trips, before and after |
|---|---|
| Guess an NFS page | 3 to 1 in a wide directory, and 4 to 1 in a narrow one of 3,000 names |
| Guess an S3 page, and its path | 5 to 2 |
| Read the inodes below many small directories together | 300 keys, each two directories deep: 903 to 7 |
| Seek past a common prefix that ends in a name | Two prefixes among 15,000 keys: 122 to 4, and 51,627 ops to 2,301 |
| Read ahead within lanes, by the leaves' parents. Listing 40,000 long names, whose lanes had split by themselves | NFS 1,313 to 136; S3 1,641 to 107 |
| ...once they are deleted | NFS 1,830 to 60; S3 1,685 to 13 |
| ...the last DELETE, which prunes | 3,444 to 82 |

`go test ./test/costs -v -run 'Costs|Listed|Seeks|ReadAlone'` counts them. The last of those tests now has fewer names, and cuts the lanes itself. With long round trips at 80 over 24, 60,000 names went from 1.5 s to 0.92 over NFS, and from 1.6 to 0.90 over S3.

**Where processors are the limit, trips do not count.** At 80 over 24 on 32 cores, with the first four changes, a name took 13 to 15 µs over NFS against 17 to 18.
Over S3 it took 34 to 35 against 35 to 39 after a storm of creates, but **44 to 49 against 39 to 45** after one of PUTs. A guess that is not confirmed merges the lanes twice. That was before a read took one copy.
With that and all the changes here, 10 front-ends on four busy cores listed 60,000 keys in 3.3 s against 4.2, once each. One page is wasted if the hint of a prefix leads to a directory that has gone.

## Why it is safe

The page is made only from leaves that were read during the call. But the old order of the reads mattered in three ways, and reads in one trip have no order.

| Rule | Kept by | Test that fails without that |
|---|---|---|
| An inode is read after its name, or a file could show as it was before its rename | An early inode counts only for the very entry that the hint had shown before the trip | `AListingNeverShowsAFileAsItWasBeforeItsRename` |
| A directory's times are no newer than its entries, or a client would keep the page for good | If the inode differs from its hint, the entries are read again | `APageHasNoNewerTimesThanEntries` |
| An S3 page is of the directory that its prefix leads to | The path was always checked afterwards. The check before is now left to hints, and the two must agree on the layout too | `AListingShowsEveryAckedChangeWhateverItsHints` |

## Options

| Option | Verdict |
|---|---|
| Keep the next page ready, and serve it if it is fresh enough | Not built. Hints are never trusted by their age, and a client may begin a listing at any cookie |
| Run the whole page on hints, and confirm that no leaf has changed | Not built. Lanes are shared, so in a busy cluster one of a thousand always has. A wrong guess must cost only the leaves that it missed |
| Drop the check of the path too | Not built. It must follow the inodes, unless each equals its hint |
| Prune in the background, after the DELETE's ack | Not built. A late pruning could remove a directory that the client has since begun to use over NFS |
| Give up pruning after some seconds | Not built. A bound on the work needs no clock, so a slow cluster prunes just what a quick one does |
| **Leave a directory that has over 400,000 tombstones** | Chosen. No S3 listing shows it. The bound is an estimate, which [a later timing](listing-cpu.md#deleting-all-of-such-a-directory) bears out |

## Other requests whose cost did not follow their answer

| Request | Before | Now |
|---|---|---|
| `Range: bytes=N-` | Mapped 4 GiB before its first byte: 216 ops in an object of 400 parts | 42. The first window is 16 MiB, and each next is 16 times as long. Only a range that starts inside an object with a tag does that, so whole downloads are as they were |
| `?partNumber=` | Read every part's record: 51 ops among 2,000 | 3, by a search of the layout |
| A listing of uploads | Reads all of a bucket's uploads for each page | The same, until [they were sorted](sorted-uploads.md) |

## What a second reader tried

On real processes, 1,245 listings of two random namespaces, with many delimiters, prefixes, markers and page sizes, were the same as those of 25d8cf4e. So were parts and open ranges.
Ten clients made 4,600 PUTs and DELETEs in shared implied directories through three front-ends, and listed after each. No acked change was missed, and no prefix was left.

| Found | Fix | Test |
|---|---|---|
| A directory that was moved during a listing was entered again with the inodes that had been read early for its old place. A file had its old size under its new key | An early inode counts only for the visit that it was read for | `AListingNeverShowsAFileAsItWasBeforeItsDirectoryWasMoved` |
| Each put of the key `d/` began a listing of `d/` again, until that failed | Only a start that rests on hints must agree with the check on more than its place | `AListingEndsAlthoughItsDirectorysKeyIsPutAllTheTime` |

Two things were seen by reading, and left. A page's rights are now checked only after its reads. So if hints are from before a directory was closed, and it is opened again during the call, the page may have a name that went just before that.
And an open range now needs its object again after 16 MiB, not 4 GiB. A slow download of an object that was replaced over a minute ago therefore fails sooner, as docs/s3.md allows.
