# KEEPER5: old entries named `.snapshot`

**Found by** a tester of 613619b0. Such an entry is from before the name was reserved, or from before its tree became a project.

| How it showed | Cause | Fix |
|---|---|---|
| A tree with such an entry could not be cloned | A clone made names as a client does | It keeps them |
| A restore brought one back at a project's top, which hid all its snapshots | A restore passes the reservation | There it is skipped, as a name in use, while the project has snapshots |

**Test.** `TestAnOldEntryNamedLikeTheSnapshotsIsClonedButHidesNone` in `test/projects`.

**What is left.** An upload that was begun before the reservation, and whose key has the name, gets 403 at its completion. To let it through would hide that directory's snapshots.
