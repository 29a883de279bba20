# Fence lists: the rename pays, and not the PUT

*2027-01-08. In force.* In a busy directory a PUT or a DELETE takes one swap, as an NFS create does. A rename above it first fences that directory (`fs/object_fencelist.go`).

## The problem

The fix of [KNOWN4](../bugs/known4-change-below-a-renamed-directory.md) made every change by key claim its records. That is a second swap of a shared leaf, with its read, and a second check of the path.
At 80 front-ends over 24 enclosures, the stall of an S3 checkpoint [rose to 5.1 s](../runs/price-of-ending-the-losses.md), against 3.0 s over NFS.

Claims also hid the crowd. A new directory becomes wide when a create that keeps losing finds other sessions' names in its leaf. That judge skipped intents, and claims left little else.
It now counts what an intent would write.

## The options

Only the last was built.

| Option | Why not |
|---|---|
| A rename begins a new epoch, which the drives enforce | A swap that has reached one drive is completed by the next writer, in any later epoch. So each leaf must be settled anyway |
| A rename fences all the shared lanes | They hold every wide directory of the cluster, so there is no bound on their leaves |
| A rename walks its tree for wide directories | Nor is there a bound on the tree |
| The right to go without a claim expires, as a path's lease does | A front-end can be paused for any time between its watch and its swap |
| One list of such directories for the cluster | Every rename would read it, and climb from each entry. Upkeep would have to empty it |
| **A short list in each directory above** | Chosen. It lies beside the inode, whose leaf a PUT reads anyway |

## What else the claim did

It made every watch of the transaction hold until the commit, and not only those of the path's names. Each needed an answer.

| Watch | Now |
|---|---|
| That an SDK has sent no later attempt | A retry of PutObject or DeleteObject fences its key. Without that, every AWS SDK would still have claimed, although `shoal bench` would not. DeleteObjects with numbered attempts still claims: its retry may be refused before its keys have been read |
| The modes of the directories above | A chmod or chown fences the listed directories before its ack. One of the root [takes those of every bucket](../bugs/busy2-chmod-of-the-root.md) |
| A condition through a link, a copy's source, a lifecycle rule, an upload | These still claim |

## A wrong first rule

At first a full list gave up its oldest directory after 10 s. By arithmetic, steady writes to twenty directories would then have caused 1,600 swaps a second for ever.
Now only a directory that has been idle for 10 s is given up, and only one in 256 of the changes that find a list full tries that.

## What it gains

In `test/costs` a PUT falls from 5 trips and 4 fsyncs to 3 and 3, and a DELETE from 5 and 3 to 3 and 2.

This is `shoal bench creates --protocol s3 --kinds rank --spreads one --file-size 4KiB --writers 300 --duration 6s`, with 12 front-ends over 12 enclosures on four cores of a busy machine. There was one run of each.

| | PUTs a second | Messages | Swaps of lanes | µs of CPU |
|---|---|---|---|---|
| Claims | 1,013 | 15.0 | 2.6 | 3,315 |
| Fence lists, and the judge | 2,060 | 8.6 | 1.3 | 1,695 |

The judge alone was not timed on processes. A storm of 24 front-ends in virtual time took as many ops with it as without, so that test does not show the collapse. `txn` has a direct one.
[The runs at 80 front-ends](../runs/small-requests.md) have all of that day's changes.

## What it costs

- The first rename or removal of a tree, and each chmod of its top, swaps every leaf of up to 16 directories. That is 1,024 leaves for a wide one, or more if it has millions of names.
  A rename that comes within 4 s of a PUT below it must be young. If the fences take too long for that, it is refused once, and its repetition finds the list empty.
- A seventeenth busy directory of a bucket goes on claiming, until one of the others is idle.
