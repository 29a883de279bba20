# Removing a tree, and the trash

2027-01-05. Built. A tree is detached in one transaction, and upkeep then deletes it file by file with the rights of whoever asked.
The trash is not a place: a deleted inode stays where it is, with a flag.

## The trash

**The problem.** A delete was final within seconds. Undoing it must not make deletes queue, or show a file to anybody new.

| Option | Outcome |
|---|---|
| Rename into a directory of trash | Not built. Every delete would write a shared leaf. A file that only its directory's mode had hidden would be exposed |
| An index of deleted paths | Not built. It is another leaf in every delete, and an NFS delete does not know its path |
| **A flag, the directory and the name, in the inode** | Chosen. The delete changes the same records as before |

The index comes free: [the tallies](usage.md) count trash too, so a listing reads only the ranges that have some, and those that are marked as dirty.
Paths are worked out when they are listed. For that, directories now keep their own names, and deleted ones go to the trash as well.

Whether a project has a trash was first to be answered from memory, like the quota. Then a delete just after `project add --trash` could have been final.
The delete now watches the project's record, but only if its hint says that there is none. A file that is kept in vain just expires.

Hiding flagged inodes in the decoder would have made every handle stale in one line. It would also have made the sweep take an object in the trash for gone,
and free its parts. So the permission checks hide them instead, where an omission loses no data.

## Removing a tree

**The problem.** Deleting a million files over NFS takes the job minutes. And NFS has no call for it, so a user with only a mount must be able to ask with a rename.
But a rename needs rights only at the top, and the tree may hold other people's directories.

| Option | Outcome |
|---|---|
| Check the rights first | Not built. That is the walk that we wanted to avoid, and modes could change behind it |
| Keep the tree whole until its time in the trash is up | Not built. A restore would be instant. But its files would count against the quota for a week, their handles would work, and what the user may not delete would be hidden for as long |
| **Take it apart at once, as that user, and put back what is left** | Chosen. It is the ordinary delete, so rights, the trash and usage need no second implementation. A restore goes file by file |

A million empty files in a thousand directories, on three front-ends and a machine that was five times oversubscribed:

| | |
|---|---|
| `shoal rm -r`, from the start of the process to its end | 0.21 s and 0.11 s |
| Until all were in the trash; until all were deleted, with no trash | 271 s; 104 s |
| `shoal trash list`; `shoal trash restore` | 19 s; 246 s |
| `shoal du`, as a project; as a walk | 0.10 s; 7.3 s |
| `shoal project add` over them | 172 s |

One front-end took a tree apart, until that became [a job](jobs.md). Its deletes at first shared the clients' bound on files being freed, so a checkpoint of large files could have made a client's PUT wait. Now it has its own, and rests while clients wait. The figures are from before that change.

Two races were found by thinking of the removal as a rename, and then asking where it is not one.

**A directory could be moved out from under the deletes,** by a client that held a handle inside the tree. They would have carried on in a live directory.
Marking each directory on the way down was the first idea, but a paused front-end could leave a mark in a tree that had been put back.
Instead, moving a directory now holds the ancestors of its source, as it already held those of its target, and refuses if one is detached.

A review found that a file could still be moved in, by a client with a cached directory, and was then deleted although nobody had asked for that.
Such a rename now watches the directories above its target. It does not hold them, since a crowd would queue there. So one that is paused
just before its CAS can still land in the tree, and counts as having come before the removal. Creates make no such check, which would cost each a read of every directory above it.

**A held removal is not harmless, as a held rename is.** A write by handle commutes with the rename of a directory above it, and so leaves no stamp there.
If the client gave the removal up and wrote, a late commit would destroy acked data, and [no stamp](stale-requests.md) could refuse it.
An old removal is therefore always refused. That leaves a front-end that is paused between that check and its CAS. So a removal is confirmed by a second CAS, only if the first
is seen to have landed in time. An unconfirmed one spares whatever has changed since its deadline. Such files vanish for some seconds, and then come back.
Always sparing them would have been simpler, but then removing the directory of a running job would not work.

Creates and writes below the top were at first acked, and then deleted. [That has been mended](../bugs/fs1-save-into-removed-tree.md).
