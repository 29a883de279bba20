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
| The name is taken | The prototype answered ESTALE. But the kernel tries only once more, so one more race would have reached the program. The file is now opened under the provisional id, unless the kernel has it under another. The directory's next lookups then ask, until one finds a name free |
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

## What each change gains

CREATEFIGURES

## What is left

- **CPU.** With every node, mount and writer on the same cores, that is now the limit. A small file takes about 16 of the kernel's requests, and an unlink in a crowd about 20. A quarter of a mount's CPU is Go's scheduler and its monitor thread. A timer slack of 2 ms for that thread gained nothing that could be measured.
- **UNLINK1.** The kernel checks the directory's rights again after the REMOVE. It is told the old ones, but ignores that reply if another thread's has just brought the new. The unlink then gets EACCES. No request can make the kernel skip that check.
- inotify hears of a file when the CREATE is answered, and so also of one that the cluster refuses.
- A lone thread's create still takes two round trips, since the path is confirmed first. Under a symbolic link within the mount, or where SELinux enforces, the lookup is made, and under the lock.
