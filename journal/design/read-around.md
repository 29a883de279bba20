# Random faults of a mapping

## The problem

A loader that maps a file for each batch, and reads windows of 2 KB at random, made the cluster send 1,590 times their bytes (`scripts/mount-speed.py --rows windows`).
Linux read 2 MiB around each fault, in two requests. The mount took the second for the start of a stream, and fetched 2 MiB more.
Linux has a counter that should stop this, but each fault maps its neighbours, and those count as hits.

## The options

| | |
|---|---|
| A read-ahead of 16 KiB for the whole mount | By reckoning 8 times the bytes. But a scan would take a round trip through FUSE for each 16 KiB, and a `read` through the pages for each 128 KiB. Not built |
| That, and the mount stores pages into the kernel ahead of a scan | The notice overwrites dirty pages and raises the file's size, so every drop and truncation would have to wait for it. Not built |
| That, and the mount opens the file and calls `posix_fadvise` | The pages would count against the mount's own cgroup, and a detached mount cannot open its files. Not built |
| **Refuse the speculative read** | Chosen. The kernel ignores the error, and asks for the one page. Scans and `read`s are left as they are, and no byte depends on the guess |

Package `readaround` has the rule. Credit belongs to a thread, since a loader jumps in whichever shard it opens. The evidence that refusing was a mistake belongs to the file, since workers share its pages.

## What each part gains

On four busy cores:

| | Times the bytes | Windows a second | A scan, MB/s (median of seven) |
|---|---|---|---|
| Before | 1,560 | 181 | |
| Refusals | 4.4, 4.9 | 288, 350 | 724 |
| And a read-ahead of 512 KiB | 3.3, 3.3 | 496, 497 | 720 |
| 256 KiB instead | 3.2, 3.2 | 534, 656 | 821 |

The least possible is 3, since half of the windows lie in two pages. With 2 MiB, about half of the CPU went on allocating and freeing pages that stayed empty.
We stopped at 512 KiB because a sample of 150 to 500 KB is then still one request.

| Real programs, bytes read | Before | After |
|---|---|---|
| safetensors, 237 MB, tensors used in another order than the file's | 519 MB | 336 |
| `torch.load(mmap=True)` of the same | 245 | 245 |
| Loading `libtorch_cpu.so` | 286 | 126 |
| 640 windows by `np.memmap`: 2 KB, with `r+`; 8 KB; 150 KB | 2,060 each, or more | 5; 50; 726 |

Only the windows of 2 KB were faster beyond the noise, by a factor of two to three.

## What went wrong on the way

- A jump first cost 2, and a read that adjoined another earned 1. But a fault near pages that are cached is cut to adjoin them, so each read that was served earned more. One run read 10 times the bytes. A jump now costs 8.
- Reads from an earlier mapping counted as neighbours. A seeded model of the kernel found that.

## What it costs

Refused pages stay in the kernel, empty, and it fills those singly. The mount drops them when they turn out to be wanted, but not in a file that may be mapped for writing, where a drop [can lose bytes](../bugs/guest6-read-into-a-mapping.md).
A scan of such a mapping after many random faults runs at about the speed of 4 KiB reads, until the file is mapped again.

A kernel with large folios would need a read of several pages, and a refusal would be SIGBUS. None up to 6.18 has them for FUSE. On later ones, a read that is aligned like a folio is always served.
