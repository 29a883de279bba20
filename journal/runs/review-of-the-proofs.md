# A review of the proofs, and of the tests that the fixes changed

A second model, which wrote none of it, reviewed the work from b52cb85 to 27d1b38. It read each item under [What no server can promise](../../docs/promises.md#what-no-server-can-promise),
compared the old rows with the new, and read the changes to existing tests. It judged the proofs by reading, and took their claims about Linux's source on trust.
Where a row's marked test now passes unmarked, it took the row's main case for fixed, and did not read the fix.

## A regression

Tags in each mount's handles cured EDGE8, but two mounts on one Linux 6.1 machine then lost 100 of 200 appended lines. [The tags are out](../bugs/edge8-one-name-behind-a-balancer.md), and all 200 are kept. EDGE8 has its row again.

## The proofs

| Proof | Verdict |
|---|---|
| KNOWN2, EDGE1, HELM4, TOOL9, RIM2, MOOR8, USER7, CLIENT5 over NFS, EDGE8's reboot, APP7, USER3, GUEST2, GROMMET2, APP16, SWELL4 | They stand |
| KNOWN9, VHOST1 | They stand. A refusal would end each, but would break clients that follow the released manual |
| FS8 | It stands. The cluster can tell the paused run, but no client can tell it from a lost answer |
| KNOWN1 | It stands for clocks and pipelined calls. It does not cover the 100 ms of a move into `.trash`, which is now ORDER1 |
| SURF1 | It stands for the front-end as it is run. But the shipped Kubernetes file withholds the capability, and the item now says so |
| DOCK4 | It stands, weakly: its main case was never reproduced. The item lacked a new case, `O_DIRECT` taken away by `fcntl` |
| CLIENT5 on native mounts | It stands, given that pages are merged. But b52cb85 was right in that run, and it is now silently wrong |
| FUSE6 | It stands for its three pairs. It does not cover a linked write of `io_uring` |
| GUEST10 | **It fails.** A fix existed, and was undone for its stalls. That is a price, so the row is back |

## GUEST10's second proof

2027-01-09, at 2c526d07. Another model, which wrote neither the fix nor [the proof](../bugs/guest10-three-differences.md#what-no-mount-can-tell), read both, and tried the cases between two mounts with the default options on Linux 7.3.
**It fails for an ordinary mount, so the row is back.**

| Claim | Tried | Verdict |
|---|---|---|
| `getcwd` after a rename within the parent, or a move of a directory above | After `stat`, a listing and a create in the directory, it still gave the old path | **It fails.** Requests did reach the mount, and PATH would have told it the new path. It compares only the parent's number |
| `getcwd` with no call since the move | It gave the old path after 2 s, and the new one after a call | **It fails** for a mount that runs. The two runs look the same, but need no different outcomes: to follow the move is right for a sleeping program too. A rename could wait for that, as a write waits for a map lease. That is a price. It stands for a mount that is stopped, since the rename cannot wait for ever |
| `openat(dir, "..", O_PATH)` looks like `fstat(dir)` | With the mount held, `/proc/TID/syscall` showed `openat` and its flags for one, and `newfstatat` for the other | It stands for FUSE's requests, and so for a mount that may not trace its caller. **It fails** for one that may, such as the marked test's. The mount reads that file for appends. Not to read it here is a choice |
| Threads outside the mount's PID namespace | Only read | It stands |

The marked test shows only the third case. No test shows `getcwd`. No fix was tried.

## Cases that had no row

Each was reproduced, and now has a marked test and a row. None was fixed.

| Row | Case |
|---|---|
| SWELL1, lost data | A linked append of `io_uring` overwrites another machine's bytes. It was in FUSE6's old row |
| SHEAR1, lost data | A condition is held across the enabling of `seals`. A first test did not show it, since its write was the newer, and stopped the delete |
| GROMMET1, wrong answer | A cached mount's rename between former hard links does nothing |
| APP1, refusal | A detached mount |

Four remainders have no row, rightly. MOOR10's late mtime is allowed by POSIX. CORE3 with old disks is in promise 1's limits. LATE1's and THOLE1's need something that was done before the upgrade.

## The tests

| Test | Verdict |
|---|---|
| `OldCopiesAndThenTwoMoreDrives` | **Weaker.** Its copies were new files, which now give themselves away, so it no longer tried an unnoticed old disk. Its four cases now overwrite in place, and a fifth has new files |
| `ACallWhoseFrontendWasEvictedChangesNothingAfterItsRefusal` | **Weaker.** It ran only with full metadata. It now runs both ways |
| `PruningNeitherLosesNorStarvesAKey` | **Weaker,** for a new refusal that needs no fault. ORDER2's marked test now has the strict half |
| The cached half of `AnOpenDirectoryThatAnotherMachineHasMovedCanBeMovedOn` | It passed, and is now KEEL7's marked test. That follows from tracing no renames |
| `WhatWasPaddingIsOrdinary...`, `failAfterTruncation`, and those of FUSE4, FUSE6, SILT2, CORE3, GUNWALE1 and a full cluster's refusal | They accept or require an error, as was decided, and still forbid a wrong answer |
| Those of `internal/fs` that now resend | They follow from the end of the grace, and check the same end state |
| The pairs of `test/stale` | Their sockets now give exact dates, so no pair tries a request whose date is in doubt. That was not restored |
| The other fault tests that replace a drive by an old copy | They now meet adoption. `faults/drives` and `faults/storm` still overwrite in place too |
| The fault tests' rig | Stricter |
| The 22 names that have gone | Each was renamed or replaced, went with its mechanism, or asked for what was decided against |
