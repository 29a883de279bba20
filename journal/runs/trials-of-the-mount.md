# Trials of the redesigned mount

2027-01-08, at 9d11af3. The question was whether real programs still work, now that [files linger](../design/lingering-files.md) and [pages are merged](../design/conditional-write-back.md).
The trials showed no lost data, wrong answer or hang. They showed one new refusal, [TRIAL1](../bugs/trial1-two-savers-of-one-file.md).

All of it ran in 17 minutes on four overloaded cores, so the runs are short. Debian's 6.1 ran under QEMU's emulation.

## Real programs

Each ran with `write-behind` and without, with the same outcome.

| | Linux 6.18 | Linux 6.1 |
|---|---|---|
| pjdfstest 85a8aea | 8,797 of 8,798. `utimensat/09.t` sets a time after 2106, and failed before too | All 1,411 that ran: `open`, `rmdir`, `truncate`, `unlink`, and `rename` without its two longest files, `09.t` and `10.t` |
| fsx with mappings: plain, with reopens, and with `O_DIRECT` | 1,000 operations each | 500 each |
| SQLite with a write-ahead log, three processes on one mount | 150 commits | 75 |
| `np.memmap` in `w+`, `r`, `r+` and `c`; four ranks on two mounts that share pages | Right | Right |
| safetensors, saved on one mount and loaded on another | Right | Right |
| PyTorch's distributed checkpoint | `examples/pytorch/demo.py`: four ranks save, three restore, two front-ends are killed | One process: 9 checkpoints with `write-behind` and 11 without, each loaded on the other mount. A front-end was killed every 6 s |

## Two mounts

These ran on 6.18, on four kinds of mount: plain; with `write-behind`; with that, `dir-cache` and 8 MiB of memory; and without `CAP_SYS_PTRACE`.
Those with a star also ran on 6.1, on mounts that an ordinary user had made, with Yama restricting tracing.

| Trial | Outcome |
|---|---|
| Four ranks open one file with `"w"`, and write the same bytes | Right |
| They write different bytes * | **EIO where the mount may not trace:** 15 saves of 60, and 11 on 6.1. The mount of b52cb85 failed none |
| They write their own ranges, with and without `ftruncate`; they append * | Right |
| Readers and mappers open a file that a rename keeps replacing | Always one whole version |
| An unlinked file is written, mapped, truncated, locked and opened through `/proc`; a directory of open files is removed * | Right |
| A mapping stays open through writes on both mounts, truncation and growth * | No stale page after `open` or `fstat`, and no false conflict |
| Two mounts take turns under `flock`, through a mapping and by rewriting * | Right |
| Four ranks truncate, lock and write one lock file | No error |
| `cp -r`, `tar`, `rsync` with and without `--inplace`, and git's `commit`, `gc` and `fsck` | Right |

## Faults

Eleven programs ran on two mounts, one with `write-behind`. They stored into shared pages, appended to one log, wrote unlinked files, read a file that was being replaced, and wrote one that was being truncated.
One held a removed file only by a mapping. Front-ends were killed five times and frozen five times. Then all three were frozen for 90 s, and then one mount for 45 s.
No program got an error, and all that they checked was right.

Both mounts' processes were still there 2 s after their `umount`, and were killed. The cause was not found. The other unmounts that were watched ended their processes.

A program kept a mount [looking its file up](../design/one-kernel-inode.md), by truncating it elsewhere. The mount was killed 10 times and detached 10 times. Nothing hung, and no size was wrong.

A mount that was frozen for 110 s lost its unlinked file, with ESTALE, as the manual says. A mount whose own root was removed still had its unlinked file after 118 s.

## A false alarm

At first the frozen mount gave ENOTCONN, which looked like a crash. It had died of SIGHUP, after the shell that started it had ended. Under `setsid` it lived.

## Not tried

Cuts of the network, as against frozen processes. Quotas, the trash and the return of space. A cluster that is short of room. Twins that have lost their bytes.
Real `io_uring`, and the `filelock` package. Several ranks of PyTorch on 6.1.

## After the work on [transfers](../design/mount-transfers.md) and [faults](../design/read-around.md)

fsx ran again: 14,200 operations on Linux 6.18, and 3,400 on 6.1. Most were on a file of up to 50 MB, so that read-around could be refused. All were correct.
So were SQLite with a write-ahead log, `np.memmap` in each mode and from four ranks, and safetensors. The runs on 6.1 all had `write-behind`.

## After [map leases](../design/map-leases.md), and lending read-ahead

Each ran with `write-behind` and without, unless its cell says otherwise. Nothing was lost or wrong.

| | Linux 6.18 | Linux 6.1 |
|---|---|---|
| pjdfstest, all of it | 8,797 of 8,798, with `write-behind` | 8,797 of 8,798, a third of them with `write-behind`. This ran before the lending |
| fsx with mappings: plain, with reopens, and with `O_DIRECT` | 30,000 operations in all | 12,000 |
| SQLite with a write-ahead log, three processes | 150 commits | 75 |
| `np.memmap` in each mode, and from four ranks that share pages; safetensors | Right | Right |
| Two mounts take turns at a mapping under `flock`; a mapping beside four writers | Right | Right |
| A store of the old value, after a write by another native mount or by Linux's NFS client | In `test/mount`, for the first | 40 of 40 kept |
| PyTorch's distributed checkpoint | `demo.py`, without `write-behind` | With it: two ranks on a mount each saved 10 checkpoints, and loaded each other's shards. Front-ends were killed 7 times |

pjdfstest's one failure sets a time after 2106.

### What the mount still asks about its callers

We looked for what the leases had made needless, and could take out none of it.

| It reads | In | Without that |
|---|---|---|
| A writer's system call, and its AIO requests | `append.go`, `aio.go` | `RWF_APPEND` would silently overwrite after `O_TRUNC` |
| A reader's buffers and mappings | `pinned.go` | [GUEST6](../bugs/guest6-read-into-a-mapping.md) would lose bytes on one mount too |
| The descendants of a mapper | `descendants.go` | In an outage of under 5 s, a killed child's page would go over a rerun's bytes on every kernel |
| The system call of a truncation | `truncate.go` | Nothing would be silently wrong. But ranks that each empty one file and then size it would get EIO |

## After [GAFF2's sixth fix](../bugs/gaff2-pages-outlast-their-program.md#on-every-kernel)

2027-01-09, at ef72c02, on four cores of a busy machine. Debian's kernels ran under emulation. Nothing was lost or wrong.

| | Linux 7.3 | 6.12 and 6.1, each |
|---|---|---|
| fsx with mappings, plain and with reopens, with `write-behind` and without | 12,000 operations | 4,000 |
| SQLite with a write-ahead log from three processes, `np.memmap` in each mode, safetensors; both ways too | Right | Right |
| pjdfstest, with `write-behind` | 8,797 of 8,798, as before | Not run |
| `demo.py`, with PyTorch 2.13 | Right | Not run |
| A reader and a mapper of a file that another mount replaces; a Hugging Face `map` with one cache on two mounts | The whole old version; 20 rounds of 20 | Not run |

The manual's options, errors, limits of attributes, and counts of requests were checked against a running mount, and held. Its time after a kill did not:
it gave 0.06 to 0.14 s, from before changes had to wait half a second. Three runs now gave 0.59, 0.52 and 0.59 s, and 1.39, 1.28 and 1.34 s after a freeze.
A mount by another user than root could not be tried, since only root could open `/dev/fuse` there. Nor was fstab.

**The training cycle.** No change was made for its stall or its deletes. The kernel lets a mount make one create or unlink at a time in a directory, and each takes a lookup, the change, and a request for each directory that has no lease.
That was 9 requests for a create and 8 for an unlink, four deep, against 3 and 2 with `dir-cache`. The benchmark also gives each mount 250 names to delete in turn.

## After the fixes of 613619b0

2027-01-10, at a00fce30, on three cores of an overloaded machine. The mount's pages and directories had been redesigned. Debian's 6.1 ran under emulation. Nothing was lost or wrong.
On Linux 7.3, the first four rows ran three times: with no options, with `write-behind`, and with that and `dir-cache`.

| | Linux 7.3 | Debian's 6.1 |
|---|---|---|
| fsx from xfstests 51346b3c, with mappings | 27,900 operations: plain, with reopens, with `O_DIRECT`, and on 20 MB | 4,000: plain and with reopens, with `write-behind` and without |
| SQLite with a write-ahead log from three processes, checked on another mount | 300 commits | 300, and 30 with `write-behind` |
| `np.memmap` in each mode, across two mounts | Right | Right, with `write-behind` and without |
| git's `clone`, `checkout`, `commit` and `gc`, and `fsck` on another mount | Right | Right with `write-behind`. The run without was stopped for want of time |
| pjdfstest 85a8aea, with `write-behind` | 8,797 of 8,798. `utimensat/09.t` fails, as before | Only `rmdir/00.t` to `10.t`, which pass |
| `demo.py`, with PyTorch 2.13 | Right | Not run |

SQLite's commits took 0.1 to 0.5 s each there, with the mount of 613619b0 too. The load varied too much to compare the two.
Linux 6.12 and safetensors were not tried again.
