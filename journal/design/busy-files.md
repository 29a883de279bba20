# Busy files

*2027-01-08. In force.* While several front-ends overwrite one large file, it reports the clock as its times, and a write changes only its chunks. [A seal](seals.md) ends that (`fs/data_busyfile.go`).

## The problem

A write inside a large file stamps the inode, swaps its chunk, moves the inode's times, and marks its receipt as finished. Two of those four swaps are of a page that all the file's writers share.
At 80 front-ends, 64 writers of one file [made 725 writes a second](../runs/price-of-ending-the-losses.md), and 9,600 with a file each.

Each of the three extra swaps keeps a promise:

| Swap | Without it |
|---|---|
| The stamp | A held truncate or delete undoes a later write |
| The times | Clients keep each other's old bytes: [CLIENT1](../bugs/client1-one-ctime-for-two-writes.md) |
| The receipt | The times move long after the last write: [PULSE2](../bugs/pulse2-times-move-after-a-front-end-stops.md) |

## The options

Only the last was built.

| Option | Why not |
|---|---|
| A term that runs out by itself, as a busy directory's does | A writer may be paused past its end, swap its chunk, and die. Nothing then shows that the ETag is out of date. To find out needs the receipt's second swap again |
| A flag that nobody has looked at the times, which a reader takes off | It needs no clock. But every GETATTR, READ and listing would become a write |
| Several records for the times, one for each group of sessions | Every reader of the attributes pays for them all |
| **A term that only a fence ends** | Chosen |

The fence visits every chunk. So it learns the latest stamp, which goes on the inode, and the bytes that are held, which correct its count of holes.
Afterwards the inode is as if each write had changed it. Conditions, expiry and removed trees required a seal already, and did not change.

## Decisions

- **A request that replaces the inode ends the term first.** An inspector of every transaction sees to that, so no operation can forget.
- **Writers heed a [head start](head-starts.md) on the inode,** by taking the slow way. Otherwise a chmod of a hot file would be refused for ever.
- **One native mount alone never makes a file busy.** It spreads its writes over front-ends, but keeps its pages only while the answers account for every move of the ctime.
  So the inode notes one mount that has lost races, and a term begins only for another.
- **The ctime can go back** by as much as two front-ends' clocks differ. The mount took an earlier ctime for one that it had seen already. It now drops its pages.
- **A term begins by chance,** after about four lost races and one more for each 256 MiB. So a short burst does not cause a fence of a huge file.

## What it gains

See [the runs at 80 front-ends](../runs/small-requests.md).

## What it costs

- The times go on moving for up to 0.8 s after the last write, and for as long as the fence takes.
  If the session that began the term has died, the ctime moves until a look at the file, or the sweep, has had the term ended. The mtime stops within 1.4 s.
- The end of a term swaps every leaf of the file. A HEAD, a GET, a chmod, a rename or a delete of a busy file waits for that.
