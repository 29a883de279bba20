# Creates and unlinks outside the directory's lock

*2027-01-10. In force.* A CREATE is answered at once, and awaited in the check of rights that ends its `open`. A crowd's unlinks are made in a second walk, just before the lock. Neither has a lookup before it.

## The problem

At 80 over 24 on 32 cores, a checkpoint stalled for 12 s through 64 mounts and 2.6 s over NFS calls. Nine in ten waiting writers slept on the kernel's lock of the directory.
Its holder made three calls in turn: a check of rights, a LOOKUP and the change. The ideas here are from the review of 25d8cf4e, whose prototype also let the kernel keep directories.

## Creates

| Question | Answer |
|---|---|
| The check of rights under the lock | It continues [the walk](one-question-for-a-path.md), so the view that the call has fetched answers it |
| When may a lookup be told ENOENT with no call? | The prototype compared the path's last two names, and a symbolic link could fool it. Now the names that were looked up must be the end of the path, and `openat2` with `RESOLVE_CACHED` must lead from the caller's root to where they began. The kernel must also have made its second check, which it leaves out on a read-only bind mount, and the mode must allow the create |
| The name is taken | The prototype answered ESTALE. But the kernel tries only once more, so one more race would have reached the program. The caller's own file is opened under the provisional id, unless the kernel has it under another, or it is to be truncated. Any other gets ESTALE, so that the kernel judges the open. The directory's next lookups then ask, until one finds a name free |
| The cluster refuses the create, as on a read-only export | The name may exist all the same, so it is looked up |
| Another thread finds the new file first, perhaps under a name that another machine has given it | It would get a second id. A lookup that finds an unknown file with a fresh ctime waits for the creates that have no answer |
| The program is killed | Its create is cancelled, or a late one could truncate the file of the job's next run |

**Wrong guess:** that sticky directories could be left out. The root of a new cluster is one. Only the opening of a file that exists needs its true owner.

## Unlinks

| Option | |
|---|---|
| Spare only the lookup and the check | The delete fell from 3.8 s to 3.0 and 3.9, where NFS calls took 0.9. The REMOVE is what takes the time |
| Remove the name in the check before the lock | The kernel has not yet refused a read-only bind mount, a mount point, or what AppArmor forbids |
| Start the REMOVE at the UNLINK, answer ESTALE, and lead the second walk by old views, as the prototype did | If this machine renames the directory meanwhile, the walk ends elsewhere. The program gets ENOENT, or removes a second file |
| **Answer ESTALE with nothing done, and remove the name in the second walk's last check** | Chosen. If that walk ends elsewhere, it is an ordinary unlink. It costs a second walk with no call, so a lone thread does not take it |

An `rmdir` could still come between the REMOVE and the kernel's second UNLINK, which then gave ENOENT. So it waits for those, by an ESTALE of its own.
**Wrong guess:** that one wait would do. On a busy machine more unlinks left the lock during it, and the test failed. None may now while an `rmdir` is under way.

**Wrong guess:** that it was enough to answer the last check with the directory's old rights. The kernel ignores that reply if another thread's has come since. Beside a `chmod`, 4 unlinks of 350 got EACCES with their files gone.
The kernel is now kept from taking narrower rights until those unlinks have been told.

## What each change gains

A sixth of the whole size: 12 front-ends, 6 enclosures, 10 mounts with `write-behind` and 312 writers, all on five cores of a busy machine. Each row is one run of two rounds, in this order. NFS calls ran first and last, and show the noise.

| | Stall, s | Restore | Delete | Writers at the lock | DIRS; LOOKUPs for a file |
|---|---|---|---|---|---|
| NFS calls | 2.26, 2.18 | 1.37, 1.23 | 1.34 | | |
| Before | 4.95, 6.45 | 1.80, 2.28 | 8.30 | 92% | 4.25; 1.19 |
| + one question for a path | 3.30, 3.51 | 1.63, 1.15 | 4.74 | 91% | 1.00; 1.21 |
| + the create outside the lock | 3.44, 3.51 | 1.80, 1.61 | 7.48 | 70% | 0.76; 1.22 |
| + no lookup before a change | 2.88, 2.92 | 1.50, 1.50 | 5.90 | 0% | 0.39; 0.11 |
| + unlinks in a second walk, and early lookups | 2.66, 3.03 | 1.60, 2.07 | 1.53 | 0% | 0.36; 0.10 |
| NFS calls | 1.56, 1.64 | 0.87, 1.21 | 1.31 | | |

The lookups that are left are the samples'. In a storm of files of 4 KiB, each took 7.2 messages between nodes, where the review counted 26 and NFS calls take 5.5.
At 80 over 24 on the same busy machine, nothing hung, and 64 mounts stalled for 7.2 and 7.5 s. NFS calls took 7.9 and 4.5.

On 128 machines, 192 mounts stalled for 13.2 s twice, where they had taken 54, and NFS calls for 13.5 and 11.4. Restores took 12.5 and 13.2 s, against 9.0 and 9.7.
**The delete took 12.6 s against 4.1,** from one client with four cores. **The samples' slowest 1% took 3.5 s during a save, against 0.28.** The clients were then nearly out of CPU.

## Trying to break it

Somebody who had not written it found these. Each is fixed, and has a test in `test/mount/shortcuts_test.go` that failed before.

| Find | Cause |
|---|---|
| An `open` with `O_CREAT` emptied a file that Landlock or `O_NOATIME` forbade it to, and root without capabilities opened private files | The kernel checks no rights for a file that it believes to be new. The cluster knows only the caller's ids |
| After another machine had moved their directory, 13 of 16 parallel unlinks removed their file and got ESTALE | Each walk was lent another id for the directory, so the last step was taken for a new unlink |
| So did 23 of 24 of `./name` | The name was removed at the check for the dot, and the next check ended that removal |
| An unlink got ESTALE if its directory went during its second walk | The kernel's one retry had been spent |
| With `O_RDWR` the kernel kept the provisional inode number and size | A notice made it ignore the GETATTR |
| `./name` was taken for free on a read-only bind mount; a staged tree showed old children under its new name | The dot's check passed for the create's; a view was older than the move |

One cost remains. A create that finds its name taken may spend the kernel's one retry. While ten programs on two mounts created, linked, renamed and unlinked four names,
17 of 6,900 opens with `O_CREAT` got ESTALE, against 2 of 2,700 on 25d8cf4e.

These showed nothing wrong:

- Random calls by three users on four mounts, against a local directory: 4,800 in turn, and more on Linux 6.1 and with front-ends of 25d8cf4e. Also fsx, git, tar, make, SQLite, and the 922 checks of pjdfstest for `open`, `unlink` and `rmdir`.
- Crowds of creates and unlinks through bind mounts, symbolic links, `/proc` and a `chroot`; 216 kills during `open`; a full quota; snapshots.
- Eight writers behind proxies that held bulk calls or their replies for 1 to 3.5 s, and then delivered them, while another mount overwrote and truncated. 14 connections were withdrawn. The same with front-ends paused for 0.7 to 2 s.
- libnfs and Linux's client behind a balancer, with front-ends that were built to shed twice a second: 49 connections were shed, no reply was cut, and all bytes were right.

## What is left

- **CPU** ([since halved](cost-of-a-request.md)). With every node, mount and writer on the same cores, that is now the limit. A small file takes about 16 of the kernel's requests, and an unlink in a crowd about 20. A quarter of a mount's CPU is Go's scheduler and its monitor thread. A timer slack of 2 ms for that thread gained nothing that could be measured.
  On the 128 machines the mounts took about 9 s of CPU for each GB. One machine, with the same files for each mount, took 1.4 s, mostly in three copies and with no single large item. To fault the write-behind memory in again added a tenth or so. The difference is not explained.
- While old rights are kept from the kernel, for about one round trip, it may let a `cd` into a directory that has just been closed. The cluster judges every call there.
- A create whose name is taken uses up the kernel's one second try. With 18 threads making, renaming and removing six names, about one `open` with `O_CREAT` in 500 got ESTALE on an emulated Linux 6.1. Before, it was none in 423 there, and one in 2,000 on 7.3.
- inotify hears of a file when the CREATE is answered, and so also of one that the cluster refuses.
- A lone thread's create still takes two round trips, since the path is confirmed first. Under a symbolic link within the mount, or where SELinux enforces, the lookup is made, and under the lock.
