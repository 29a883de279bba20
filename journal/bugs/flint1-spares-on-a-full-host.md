# FLINT1: a move to a spare lost the whole drive on a full host

**How it showed.** The tester of the fix for [PROBE2](probe2-too-few-spares.md) gave three drives 40 sectors of `shoal.fast` each that no write cured, while another program took whatever space came free.
No page had two bad copies. The drives were lost over and over, and up to a tenth of the GETs got 500. 4766841 served them all.
In one run, 5 of 200 still failed ten seconds after room was made. That was not seen again, and has not been explained.

**Cause.** The spares were holes in the file. A block moves after its write has been acked, so the move could not be refused. It spent 64 KiB of ballast for 4 KiB, the other program took the rest,
and once the ballast was gone the next move lost the drive.

**Fix.** A drive takes the space for all its spares when it opens, and at every patrol, after its ballast (`reserveSpares`). It does not lengthen a file that has been cut short of a spare in use.

Leaving the block bad when there is no space was rejected on paper: the page cache would hide the lost write, as in [DRIVE2](drive2-sectors-that-stay-bad.md).

**Test.** `internal/enclosure`: `TestBlocksMoveToSparesOnAHostThatIsKeptFull`.

**Cost.** 1.8 MiB of the host for each drive, and three more system calls for each patrol. `shoal.fast` is longer, which earlier builds accept.
Like the ballast, the space can be set aside only if the host has had that much free at some time since this build first opened the drive.
On a full host, status counts that space as free for metadata, so its figure can be 1.8 MiB too high for each drive.

**A host that never had room.** A move that finds no space now gives up one chunk of ballast, and with its next system call takes all of it, for 16 spares (`buySpares`).
Even the smallest ballast is then enough for every spare. Before, the least was enough for 32, and lay free while the bad sector was tried again. `TestTheReservePaysForManySparesOnAHostThatNeverHadRoom` shows that.

**Still open.** The ballast may have been used up, or another program may win the space between those two calls, every time. `TestABlockMovesToASpareOnAHostThatNeverHadRoom` has such a program. It still fails with `buySpares`, and is marked as expected to.
ext4 and XFS have no common call that hands blocks from one file to another, so no such fix can close that gap. Keeping spares in `shoal.ballast` itself would, but only while there is ballast. It was not built: earlier builds cut that file short at will, and would destroy acked data.

**What is left is a refusal.** The guess was that each reopening would fail at the same move. In fact the replay writes to the bad sector, and the drive opens without that block. But it vouches for nothing,
so it is verified as a whole, and the block reads as garbage, which no checksum accepts. Mending it loses the drive again, until there is room.
`TestADriveWithNoRoomForASpareShowsNothingOld` checks that the old bytes are never shown.
To refuse the write before its ack was rejected on paper: a reader mends a rotten page before it answers, so it would wait, where today the drive is replaced and reads go on.
