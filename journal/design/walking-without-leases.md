# Walking without leases, and the lookup before a create

*The roofline below no longer holds where the mount can see its caller: see [one question for a path](one-question-for-a-path.md).*

**The problem.** [PAUSE1](../bugs/pause1-lease-outlasts-a-hidden-pause.md) took the leases from virtual machines. In a training cycle through four such mounts, 12,011 of 23,400 requests were views of directories.
And at 80 front-ends, [the LOOKUP before each create](small-files-on-the-mount.md) had cost about five messages.

**The roofline.** Any request of the kernel's may begin a system call, except for a lookup, which follows its directory's check. With no clock, each of the others needs an answer that was asked for after it came.
So a `stat` four deep needs 5 views and a GETATTR, and a LOOKUP since no view can guess the file's name. It takes those 7. Python's read takes 9, of which two are its own `fstat`s.
With leases that read takes 4, and renewals must come on top.

## What was built

The first two gains are from single runs on four busy cores, where only counts repeat.

| Change | What it gave |
|---|---|
| A lookup says that its call has viewed the directory. In a crowded one it then reads only the lane. Elsewhere it no longer starts again when the directory's times move | 3 ops, not 6 (`test/costs`). At 48 front-ends over 16, the time in lookups fell from 125 and 132 ms a file to 95 and 107. Files a second and messages showed no gain: 1,067 and 989 before, and 668 and 992 after, while stock calls too fell by a quarter |
| One user's threads share the next view of a directory | Views fell by 15% with 8 threads to a mount, and by 34% with 64. The stall went from 0.75 to 0.65 s, and from 3.75 to 4.16 s, with a fifth more messages in the second. The builds differed in more than this. So it spares front-ends requests, and was not shown to spare time |
| A view says whether its export squashes root | A private directory costs one request, not two, with no clock involved |
| A lease is renewed two round trips before its end, and not always a third of its term | By reckoning, up to a quarter fewer renewals. A `stat` takes 2.1 requests, not 2.2 |

On 32 quiet cores, in turn with b52cb85, medians of three. [Performance](../../docs/performance.md#small-calls-through-the-native-mount) has later rates.

| A second | b52cb85 | No leases | With leases |
|---|---|---|---|
| `stat` | 198, 214, 223 | 0.95 times | 2.8 |
| Read 4 KiB | 121, 123, 127 | 1.15 | 2.3 |
| Samples, first epoch | 549, 529, 548 | 1.03 | 1.96 |
| Samples, second | 545, 527, 435 | 1.14 | 2.14 |

A second `import torch` from a snapshot, by a path through its project and with leases, made 532 requests before these changes. After them it made 636, on a far busier machine.
That is 1.0% and 1.2% of b52cb85's 53,500. Without leases each path must ask about its live part, so only a mount of the snapshot gets under 1%: it made 7 and 4.

## The training cycle through mounts

Eight mounts without leases stalled for 0.57 to 0.65 s, which is 2.5 times as long as NFS calls or S3. Those of b52cb85 took 0.83, 0.87 and, on a starved host, 1.66 s.
The delete is the worst gap: 2.5 to 2.9 s against 0.2, and b52cb85's 3.1 to 3.6. The runs with leases were cut off by their time limit.

The cause is the kernel's lock on the directory. It is held for a LOOKUP, a view and the change, one after the other, and each of them is needed. That gap is not closed.

## What was not built

| Option | Why not |
|---|---|
| Answer a file's LOOKUP from memory while its directory is unchanged | The kernel judges `chmod`, `link` and sticky directories by the attributes of that reply, and does not always ask again. A directory that has been busy would also need its lanes fenced |
| Mount without `default_permissions`, which spares a create two requests, one of them under the lock | The checks are how the mount follows `..` and tells a rename's lookups. FIFOs and sockets would be open to all |
| Answer a CREATE at once, and wait for it in the check that ends the `open`, after the lock | The best that is left for the stall. The kernel needs the inode number first, so mounts would have to hold numbers that any front-end honours. Nothing follows an `unlink` |
| Send renewals with a LOOKUP | It would make the count nearly 4, but the cluster would read just as much, and a program would wait for it |
| Send small WRITEs on the connection for small calls | Watching connections took 5.1% of all CPU with the mount's calls, and 1.8% with stock ones, on four cores. But lookups could then queue behind writes |
