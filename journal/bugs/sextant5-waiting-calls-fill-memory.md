# SEXTANT5: thousands of a limited project's small NFS calls slow every other client of their front-end

**Found by** the tester of the core, with no fault.

**How it showed.** 100 machines each had 64 GETATTRs outstanding in a project with `--operations 30`, at one front-end with 512 MiB. Another machine's reads in a project with no limit fell from over 100 a second to 1.4 or fewer. With 50 machines it kept 159.

**Cause.** A small call takes 33 KiB of the share for short requests before it waits for its turn (`admitInTurn` in `nfs/rpc/ticket.go`). About 5,400 fill that share, which nearly every request needs.
[SEXTANT1](sextant1-limit-stops-other-downloads.md) is the same mistake in S3. By reading, 256 waiting calls also stop their own connection.

**Fix.** [A project at its limit gets only a part of each share](../design/memory-of-limited-projects.md).

**Test.** `SmallCallsThatWaitForALimitLeaveMemoryForOthers` in `internal/nfs/rpc`.
