# Work that is held back

*2027-01-10.* 08286af0 has lookups from one copy, flat stripes, the mount's walk, jobs, change marks, several bug fixes, and their journal entries. **None of that is in this tree,** because it has not passed `.ci/run`.
It is in the history, and in [a patch](held-back.patch) that lacks only its kept cluster.

Its code's last run failed 2 of the 3,812 tests in virtual time, and passed every other check. Both are in `internal/stripe`, under the race detector, whose order does not repeat. Both had passed in the run before, with the same code in that package.

| Test | Failure | A guess, not traced |
|---|---|---|
| `TestFabricBytesStayNearTheMinimum` | It read 1.054 bytes for each of the client's, where 1.05 are allowed | Detours, or pages that are fetched twice |
| `TestAReaderHasABadBlockRepaired` | After 1 s, the drive was still to be verified | The new pace of upkeep |

To go on, take that tree whole, which also removes this entry. Then find both causes.

    git read-tree -u --reset 08286af0
    git commit
