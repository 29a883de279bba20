# A review of the tests that changed after cb572c16

Somebody who had not changed them read every line that was taken out of a test, and compared each test that had moved with its former self.

| Test | The change | Verdict |
|---|---|---|
| `ALimitOfBandwidthTearsNoAppend` | It lost its mark, and got the flag `-low-limits` | The same workload, but nothing ran it. **Mended:** it is among the long tests |
| `AnAckedUpdateSurvivesTwoDrivesThatLoseItSilently` | Its rivals' writes are lost only between calls. The scenario in which they are lost in mid-call needs `-deep` | **Weaker by default,** though it now also shows that it can fail. That scenario was run again, and passed in 78 s |
| `LookupsOfACorpus` | It is new, and needs `-cycle` | It measures, and asserts one count. No check of CI runs it. It takes over 200 s on one core, and was not run to its end |
| `AnEnclosureThatIsSlowOnlyToWriteIsAvoided` | 83fe746c gave it back its syncs of 200 ms, in place of 1 s | That commit also raised its deadline **from 5 s to 13 s,** like those of its fellows. It follows a deliberate change: an enclosure must now be slow for 8 s before it is avoided |
| `AReaderPassesOnlyOneMemberThatIsAhead`, `AReaderPassesNothingIfTheOthersDisagree` | They run only without lookups from one copy | They plant a lost write that the drive does not notice, which those lookups rule out by the drives' memory. The model check has lookups beside lost writes that are noticed |
| `ACallForANewFileDoesNotWaitForAnotherProjectsLimit` | The copy in `internal/nfs` waits for a minute, where the marked test allowed 100 ms | As strict: a wrong queue there means an hour |
| `ADownloadDoesNotWaitForAnotherProjectsLimit` | It no longer waits without end for the downloads to fill their share | The fix keeps them from that. Its patience is the same |
| `APutMayWaitLongForItsFirstTurn` | It has gone into `AnUploadMayOutlastTheStampsUnlessItHasBeenOvertaken` | Stricter: the PUT waits 122 s, and another is overtaken |
| `ProcessesThatGiveLibnfsOneNameAreNotTakenForEachOther` | Its client now has a stamp, and sends NULL first | Narrower, and true to libnfs. Another library with one name for its processes is not covered |
| `ADriveThatWasRolledBackByOneUpdateIsNotClean` | It accepts "clean" once the drive holds the update | It follows the fix, which mends the drive |
| `PlantedDamageIsFound` | It rots a copy again that a reader has mended | It also checks that an audit mends nothing |
| Three tests of streams in `writebehind` | Their pool ignores silence | None has a front-end fall silent on purpose |
| `ALongCloneByAToolMeetsTheQuota` | The front-ends' links are slow too | They now do the clone's work |

No seed was changed, and no fault was dropped from the simulation.

## Later changes

| Test | The change | Verdict |
|---|---|---|
| `ATeamThatHasTooMuchMetadataCanDeleteAndThenGoOn` | It accepts either refusal for its second team | **Weaker. Mended** by [a test of its own](../design/metadata-quotas.md#what-a-review-found) |
| `ALimitOfBandwidthFailsNoSave` | It lost its mark, and is now `BenchmarkSavesUnderALowLimit` | Stricter: it keeps its workload, and adds a lower limit. CI did not run it when it was marked either, and has only the fix's quick test in `internal/nfs/rpc`. It has since passed at both limits |
