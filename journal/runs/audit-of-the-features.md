# The audit of the features, at 0ddf10a4

2027-01-09. The auditor, a model, wrote none of the code and none of these tests. It read the tests, and ran them unchanged.
They cover [the features' promises](../../docs/promises.md#what-the-features-promise), which are P119 to P140 in [the list](../../test/faults/PROMISES.md), and the older ones.

Four clusters ran at once on a machine of 32 cores, each on six cores of its own. Their drives were in memory, except in `power`. The simulation had four more cores.

## The simulation

    SHOAL_TESTS=full go test ./test/simulation -seeds 400 -first-seed N    # N = 77000000, 77000400, ... 77003600

That is 10,950 new seeds, of seven sorts. **Two failed:** 12077000008 and 12077001608, which are among the 330 with a slow enclosure. Both have the signs of [MIRE1](../bugs/mire1-slow-enclosure-after-a-power-cut.md).

## The project's audit

    scripts/audit.sh 109377 PART

<!-- results -->
| Part | Result | Seconds | Clusters | Operations | Objects wrong |
|---|---|---|---|---|---|
| `snapshots` | Passed | 386 | 2 | 137,369 | 0 |
| `clones` | Passed | 282 | 3 | 109,481 | 0 |
| `lingering` | Passed | 324 | 1 | 87,032 | 0 |

**Not run:** `leases`, `mappings`, `limits`, `grants`, `judge`, `clocks`, `power`, `cycle`, `control`, `unstable`, `restarts`, `projects`, `locks`, `storms`, `durable`, `outages`, `wide`, `drives`, `rot`, `crashes`, `operator`, `hardware`, `stale`, `backoff`, `late`, `repair`, `commands`, `dead`, `unwritable`, `slow`, `resent`, `rejoin`, `ends`, `manifests`, `links`, `packing`, `networks`, `lasting`, `ordinary`, `overlaps`, `stranded`, `timed`, `space`.
<!-- end -->

## Earlier runs, whose records were lost

Another auditor wrote the features' tests, and ran them on earlier commits. Its results were lost, so none counts. These findings are second-hand.

- Seed 12045001506 of the simulation failed, which is [MIRE1](../bugs/mire1-slow-enclosure-after-a-power-cut.md).
- Under a load of several hundred, seed 2045007004 once failed the check that a seed repeats ("two runs part at line 2"). `AnEnclosureAndThenAFrontendStutter` failed once too. Neither is explained.
- `SkewedClocksReorderNothing` passed on a build without the commit wait.

## What the checks cannot catch

These come from reading the tests. No sabotage of the features was tried in this audit.

| Check | Blind to |
|---|---|
| The outside audit | The features: it knows P1 to P118 |
| `snapshots` | A reader that misses a file while its snapshot is being deleted. The project has 16 files of up to 300 kB, in one directory. Rights and `diff` (P123, P124) meet no fault |
| `lingering` | Writes to a removed file (P129), and a mount that is away for between 20 s and the promised minute |
| `leases` | A mount whose clock runs slow or stops. Every process has the same kernel's clock |
| `mappings` | An `msync` that fails needlessly, since EIO is always allowed. Each file has one page and one mapper |
| `limits` | A rate that is under a quarter too high, or a burst that evens out in 20 s. A front-end may take three minutes to start refusing. Fair shares (P133) have no check under faults |
| `grants` | Requests other than GET, PUT, copy and listing, such as deletes and multipart uploads |
| `clocks` | A missing commit wait, as above. Only the time that enclosures report is skewed |
| `power` | A real disk's cache, since the disks are loop devices |
| All | More than one machine, Linux's NFS client, and other kernels. The features' faults strike one at a time |
