# Checking the promises from outside

[test/faults](../../test/faults/README.md) lists each promise with its test. This is how the checker came to be as it is, and what it found.

## The checker

Plain linearizability lets a request that timed out take effect at any later time, which promise 3 forbids.

- First try: end such a request's interval when a later write is acked. Two planted histories passed that should not
  have, because the request could still slip in between that write's effect and its ack.
- Second: keep in the model's state the time of the latest write. That was exact, but each failed attempt doubled the
  search. After a crash of everything under heavy load, one key was still undecided after a minute.
- Now: an abandoned write joins a list in the state, takes effect only when an answer needs it, and leaves the list at
  the first write that began after its client gave up. The planted histories, one with 500 abandoned writes, take 0.2 s in all.

A relay that holds bytes is enough to cut a front-end off from enclosures. It cannot cut off a client, since its kernel
still answers keep-alives. For that, one end of the connection turns on TCP MD5 signatures, and both drop every packet.

## Bugs found

None lost acked data to a hardware fault. The first three are races, which needed only a machine with several times more
runnable threads than cores, and showed four times in some hundred thousand operations.

| Seen | Cause | Fix |
|---|---|---|
| RENAME gave `STALE`, and REMOVE gave `IO`, for a name that a rival had just removed | An edit found the inode gone. Its refusal was to count only if the reads still held, but the leaf that had been read last was taken to be current | txn: read every leaf again after a refusal |
| GET of a key being replaced gave 500, "inode is missing" (`Storms`) | Two causes fit, and a scenario shows each. Reads were confirmed by value, but absence repeats: the hint was from before the inode's birth, and the check from after its death. By the same path a READ could have returned zeros | txn: if an absent record's leaf has changed, check the others after it |
| | An intent in one leaf committed after the other leaf had been read | txn: no leaf is current once an intent was met |
| A DELETE that waited at a frozen front-end removed a file that had since been moved under its key, with its directory | Only the file's own entry was dated, and that was old | fs: date the path too |
| A waiting RMDIR, or RENAME onto a directory, succeeded after its retry had been refused as not empty, and the client had emptied it | Nothing had written the directory's entry | fs: date the directory's last tombstone too |
| After a partition of 2 s, 14 of 33 requests that their clients had closed took effect, most of them on newer data | The front-end did ask whether the peer had closed. But TCP resumes with one segment, so the close came a round trip after the request | arrival: after a silence, acknowledge at once, and wait two round trips for a close |
| With no fault but a stall of 4 s on a machine with load 480, two front-ends dropped all their clients | Their heartbeats had waited too, though every enclosure answered probes | frontend: keep the clients while the witnesses can be reached |
| `shoal up --dir` with a comma in the path put drives in other directories | `--drive` split its value at commas | It no longer does |

A reading of the [server's trunk](../design/small-requests.md) found three more. None lost data:
a request with good sums and a wrong table of patches broke the trunk for everybody; one turn's reads could ask for gigabytes of
replies; and a branch that was reset got past a full trunk, so front-ends that kept retrying could fill the server's memory.

## Recovery times

From `go test ./test/faults/hardware -v`, with 16 clients, on a shared 32-core machine whose load was near 100.
A gap is the longest time in which no client had an answer. Without a fault it was 0.10 to 0.24 s.

| Fault | Read gap | Write gap | Slowest operation | Target |
|---|---|---|---|---|
| A server of every enclosure killed | 0.09 s | 0.11 s | 0.80 s | 1 s |
| A server of every enclosure frozen | 0.42 s | 0.46 s | 0.87 s | 1 s |
| An enclosure killed | 1.11 s | 1.22 s | 1.89 s | 3 s |
| An enclosure frozen | 1.26 s | 1.23 s | 2.08 s | 3 s |

The server rows are the worse of two tries, and the enclosure rows one try each. With a front-end killed the gaps were
0.10 s. Space was back within 1% of a new cluster's 31 s after everything was deleted.

## Tests that were changed

Each was checked afterwards by someone who had not written the change.

| Change | Was the test at fault? | As strict? |
|---|---|---|
| 674576e: abandoned writes wait in the model's state | Yes: the search timed out, and had found no wrong answer | Yes. Of 50,000 random histories, the new model accepted none that the old one refused, and refused one more |
| b727ace: the simulation takes a write that extends a file as two steps | Yes. The promises make acked writes visible, and renames and PUTs atomic, but not a write in flight. That was a known limit until [LATE1](../bugs/late1-late-append-under-privileges.md) | **No; restored.** See below |
| ee5e078: the simulation's own search, in place of Porcupine | Yes: it did not finish | Yes, by reading: the same events, intervals and model |
| ee5e078: a scenario of `cell` holds back the first Op, not the first swap | A rewrite | Yes, and it now checks that this Op is the swap |
| 6a445e2: sharper scenarios | Yes: they passed without their rules | Stricter, but one in `tree` had dropped its comparison with the model. Restored |
| 7d2773a: one round in eight exceeds the budget | A new fault | That round allows any error, and still no wrong answer. The others are unchanged |
| 76d795a, e94a0f2, b4535a1, f490359, 60cb002, 1351883 | A data race in a test, shared set-up, a fake's new call, a setting of the collector | Yes |
| 0eb6206: `Drive.Copy` opens files read-only; "decayed" variants | Yes: taking a copy would have stopped the drive, and so added a fault | `Copy` and "decayed", yes. But every other flip now restarts its drive, so the storms and "ruined" had lost silent rot. **Restored,** as two "silently" storms and "crumbled", which pass |
| 3a9f627, 2898576: the simulation's search skips positions | Yes: it was undecided, and had found no wrong answer | Yes. It passes a history only with a legal order in hand, under the same rules. On 200,000 random histories with abandoned copies, 104,165 of them illegal, the old and the new search agreed |
| d87d78e: those storms, and "crumbled" | A restoration | "Crumbled", yes. The storms had silent rot, but no longer beside an emptied or rolled-back drive. **Restored,** as "some silently", which passes |
| 0eb6206 again: `TestTampering` was unchanged, but the sentry now forestalled the patrol | No | **No:** the package passed without the patrol's check for an old copy. **Restored,** as the "unwatched" cases, which fail without it |
| 1662186: `RequestOfDepartedClientIsDropped`, `SlowDrivesAreToldFromACut` | Additions | Stricter: two more requests, a close that only Shoal can see, and skewed clocks |
| 531066c: the tests of rot write their file alone | Yes: in a batch it might miss the spoiled strip | Yes. As many files, the same assertions, and both fail if rot is not reported |
| 2092c84: `RecalledWritesDoNotReachTheDisk` has larger writes, and waits longer | A strip that the disk has begun cannot be recalled | Yes: it fails without the recall |
| 4e497f6: `PruningNeverLosesAKey` puts undated, and not over HTTP | On a real clock a refusal is right | With its twin `PruningNeitherLosesNorRefusesAKey`, which dates the same load and allows no refusal |
| 4d75a44: the loop's own test went with its `Join` | A rewrite | Yes: the trunk's tests have the frozen peers, both ways, and the hang-up |
| f7cc61d: one scenario of the cell's model moved to `-deep` | No: it was slow | With `-deep`. Its bug keeps a scenario in the default run |
| 52eef81, f70923a: `test/costs` | | Stricter |
| 780911f, 3a87e87, d9af84f, c49f5ed, ad79abc | New arguments, and exact replay | Yes |
| 90e1b37, bf8ef7d: "some silently" and "unwatched" | Restorations | Yes, by reading. They only add cases: the others keep their faults, their random draws and their assertions |
| ea83a7e: the trunk's tests, and `FuzzSplitter` | Additions | Stricter, with the same sizes and limits. The test of damage fails without any one of the splitter's three checks. The fuzzer now demands that an oversized read be refused, and all that the decoder refuses |
| 8a4c10a: `AnIntentMayCommitAfterTheLastLeafWasRead` | `apply` moved to `Tx` | Yes: it places the same intents, and still fails without its rule |
| d67cf01, 5f182cc: less load and fewer variants on few cores | No: they fit the run into Go's ten minutes, and do not answer the collapse under starvation, below | With eight cores or more. **Otherwise no,** unless given `-faults.all -faults.think 40ms` |
| `simulation`: a request that was given up, and is too late, may be acked without effect | Yes: a PUT that gives way to a rival writes nothing, and no read saw anything undone | For all that a client sees: its value still must never be read. It is laxer only about an ack that no client waited for |
| `stale`: a sequence keeps its handles, and stops at its first refusal | Yes: real clients do both | Yes. The references do the same, and the answers are compared. A sequence that is refused in both orders is skipped, but each of its requests is a newer change of its own |
| `stale`: a copy is a read and then a PUT; DeleteBucket has two half-way states | Yes: neither request is atomic | Yes. The copy's extra order explains only facts that the copy did not set |
| `stale`: a call whose first copy changed nothing may take effect at its second | Yes: it then takes effect once, before its ack | It compared the facts but not the newer change's answers. **Tightened** |
| `stale`: after a refused newer change, the held request may finish | Yes, if it was given up | **No:** that also let a request take effect after its retry had been answered. **Tightened** to requests that were given up |
| `stale`: STALE is a legal answer to a resent call | Yes, if the newer change removed its file | **No:** it was accepted whatever had happened. **Tightened:** one of the call's handles must really be stale |
| 3615f26: "in the same place" expects the older version, and not an error | Yes. Its three faults leave the same bytes as two that must be survived, and the model's `quiet:u:SP,T,T:0:5` fails if that is an error | Within the budget, yes. Beyond it an error became a wrong answer, which could be many updates old and was logged as common rot. **It is now logged as an error:** `FallingBackToAnOlderCopyIsLogged` |
| d35921f: the model's bound on reservations, and its merging of calls that have returned | No: reservations add states | Yes. Only takeovers are bounded, as the reissues that they are, and a merged call keeps all that is judged. The new scenarios fail without their rules. But none of those tried needed a mender's reservation, and the one that does [still failed](../design/old-disks-and-zeros.md). Added, as `emptied:u,r:Z,Z:0:3` |
| 9e46121: `stale` accepts a held RENAME of a directory that carries a newer change along | **No.** An acked key is gone from its path, which the model in `faults/history` would call a late effect. No bytes are lost | **No. Restored,** and the system [mended](../design/stale-requests.md#a-held-rename-of-a-directory) |
| 02a9acd: with a held PUT too, the acked file may be under the new name and older bytes under the old | **No.** A read of the acked key returns older data | **No. Restored,** by the same mending |
| 02a9acd: seven touches follow a resent one, and not eight | **No.** With eight, the second copy replaced an acked mtime | **No. Restored,** with up to 20 before and after, and the system mended |
| 02a9acd: a slow SETATTR of a directory's mtime arrives 700 ms after a storm, and not at once | **No.** It undoes nothing, and is refused | **No. Restored,** and the system mended |
| 99cf3ed: `stale` lets two completions of one upload share its steps | Yes: both make the same object, and the directory that it implies is a step of its own | Yes. It is one more real order, for that pair alone, and only if the first was given up |
| fdcd6e9: `quiet:t,m:G,B,E:0:4` is split in three | Yes: it was undecided, and had found no violation | Yes, by reading. The last fault strikes one of three members, and no earlier one adds a fourth. A split of a scenario with `M` would need a fourth part |
| fdcd6e9: the `emptied` start | An addition | Stricter: its scenario fails in 5 s without 1efcb56. Both emptied drives count against the budget. It runs only with `-deep` |
| 1963591: `newSealer` takes the cluster's key | A new argument | Stricter: both old forgeries remain, each with one wrong part, and a third lacks only the key |
| e28a406: two tests of `txn` that expected a decision record to be reused | Yes: a later transaction on other keys no longer removes a decision | Stricter. Six faults were planted, and the replacements, as a later commit has extended them, fail with each. The old pair failed with three: a reader that never reads again, one that does so only after an abort, and an owner that forgets before it resolves. It missed a reader that reads again only while the owner seems pending, and two ways for a session to write over its own decision too soon |
| b895774: `CleaningCompactsAndThenRests` waits two minutes, and not one | In part. It now expects the last segment to be compacted too, which is done at 64 s | **No:** cleaning at half the speed would have passed. **Restored:** three segments after a minute, as before, and two after 90 s |
| 20fafd7: an added enclosure must give a sixteenth more room, and not an eighth | Only with 16 sessions on 64 MiB drives, whose shares have two to four zones a drive. They gain 8 to 16%. Two sessions gain 17 to 20%, and 16 on 128 MiB drives 20 to 23% | **No. Restored** for those last two cases. The tiny shares keep the sixteenth, as a third |
| a2a25ec: `EachShareOfTheArenasGetsALeafOnASlowNetwork` waits 60 s, and not 15 | Yes: on that network the cut took 5 to 21 s, in ten runs | Yes. The fault that it looks for is that the cut never comes, and without the fix it fails after 60 s too |
| 25894ce: `FlushJoinsSmallWritesInFileOrder` waits for a buffer segment | Yes: a small write may pass a buffer that is still being claimed, and nothing then flushes it | Stricter. The writes, the 15 s and the assertions are the same, and every write must now be in the buffer. It fails if a flush sorts backwards |
| 5e65b7a: `CleaningCompactsAndThenRests` | A restoration | Stricter than the version that it replaces. It fails if the grace is doubled, and if the last segment is never compacted. Unlike the first version it does not say which three segments are left after a minute, but it demands two after 90 s |
| 5e65b7a: `AFullClusterGainsRoomFromOneMoreEnclosure` | A restoration | Stricter. Both old cases keep their loads, one with twice the limit, and a third is added. In one run they gained 17 to 19%. No commit ever held the tiny shares to an eighth |
| 0f94675: two searches of `-deep` are split in twelve | Yes: both were undecided | Yes, by reading. The parts are all 4 and all 8 choices of faults, with the same scripts and bounds. The two that are still undecided stay in the list, and fail as such |
| 010d738: `WhoeverMeetsAWideningFinishesIt` parts the entries from the inode | In part: one CAS would have left nothing to finish | **No:** nobody was killed any more while widening a directory as it was built. **Restored,** beside the new case |
| 010d738: a fourth layout in `EveryOrderOfWritesAcrossAWidening` | An addition | Stricter, but no busy directory was widened by one CAS. **Added** |
| 459f2a9: `WhoeverMeetsAWideningFinishesIt` has both cases | A restoration | Stricter. "As built" is the old test, with its limit and its assertions. Every widening of the other case was seen to take three steps |
| 459f2a9: the layouts of `EveryOrderOfWritesAcrossAWidening` | A restoration | For busy directories, yes: both ways were seen to be taken, and seven cases fail without the fence. **Otherwise no:** "together" and "apart" now take one CAS, so no quiet directory was widened in three steps. **Restored,** as "apart, in three steps", which passes |
| d3c6e88: a reference of `stale` waits 2 s after its scene is built, and not 40 ms | Yes. A busy directory's mtime follows the clock, so the reference took it that the newer change had touched one, even if that was the abort of an upload. With the old sleeps 830 of 3,134 pairs fail in the wide scene. All fail for that mtime alone, and none does so once this sleep is lengthened | Yes. It demands every mtime that the newer change does move |
| d3c6e88: a trial of `stale` waits 2 s, and not 1 s | The change was not needed to pass | Yes. A directory that is still busy passes the check of its mtime whatever happens. The "busy" layout still has such directories, and the scene's leases still run. The [one trial that failed](final-audit.md#2027-01-05-leases-and-reports) did so with either sleep |
| beabeab: `LoopbackIsNotPaced` moved to `fabric/tcp` | The code moved | Yes. It checks both ends of a real link, and fails if either is left untuned. As before, it shows nothing on a host whose default is Reno |
| 03a552d: `BytesBehindAFullWindowStayOld` gets one more sweep | The rule changed on purpose: the first sweep finds the backlog's bytes, and so is not quiet | Yes. The backlog must stay as old as before, and the test fails if a sixth quiet sweep is needed. Its neighbour fails if four are enough |
| be97f28: the tests of `s3` open a connection for each request | Yes. A front-end that has not swept for over 350 ms cannot tell a new request from a held one. The 503 is what promise 3 demands, and this client never resends | **No:** nothing in the package sent a request after a refusal, or with another key, on the same connection. **Restored,** as `AConnectionOutlastsEveryKindOfAnswer`, which alone fails if a connection keeps its first key or its refusal, or is closed after one. It passes even if dates never advance |
| be97f28: `SlowUploadIsNotOld` trickles its body until its date is current | Yes: it counted on a sweep within 200 ms | For uploads, yes: it fails if one is dated by its first byte. It no longer needs the sweeper. `HonestRequestsDoNotAge` fails without that, but passed with sweeps 1.5 s apart. **Restored,** as `ARequestOnAnIdleConnectionIsYoung`. It also still failed if its handler began 700 ms late, so it now waits for `100 Continue` before it sleeps |
| 70b4f3c: that wait for `100 Continue` | Yes: the sleep could begin before the handler did | Yes. The sleep and the assertions are the same, and the handler treats `Expect` specially only if the body is empty. It fails if an upload is not dated again at its end, and if the slow request is not logged |
| 573429c: the simulation's `healed` looks at the map again after `fsck` | Yes, and so was `fsck`. In seed 36114 it passed while the map said that only one more drive could go. The next round emptied both remaining copies of a group | Stricter: it only adds a condition, within the same four minutes, and "damaged" is still fatal. It forgoes only a third fault before the first is mended, which is [beyond the budget](final-audit.md#2027-01-05-missing-copies-at-29a7fe5) |
| 29a7fe5: the model of a file keeps its unacked writes sorted | Yes: seed 1000036406 was undecided, and had shown no wrong answer | Yes, by reading. A rule only adds a mark, removes one or clears them all, so none can tell two orders apart. `TestPlantedHistoriesOfAFile` passes, and an undecided search still fails |
| The simulation's search first leaves out requests that were given up and failed | Yes: seed 1000036406 was undecided, and had found no wrong answer | Yes, by reading. Any order that it finds is one that the whole search allows, and otherwise that runs as before |
| 0ba1713, 1d78e37, df5a8df: `LiesAreNoticed` in virtual time, a held Op without its buffer, and a median for fsyncs | Yes: see [unsteady tests](unsteady-tests.md) | Yes. Each caught the faults that were planted for it |
| 59fbbec: on real processes, the crowd's counters are reported and not asserted | In part: its one failure was [a bug](../design/overlapping-hints.md), which was mended first | **Weaker, on purpose:** a request that is sent again no longer fails it. The limits in virtual time are unchanged |
| fb94aee: ports may start anywhere | The test was not changed, but had lost its power | **No; restored** in b5fb55d, which compares every port |
| 17297aa: `SpaceReturnsAfterChurn` takes its baseline after 3 s | Yes: it had asked for more free bytes than the cluster has | For bytes, yes. The baseline of free files was 199,884 to 201,757 at once, and 199,884 to 200,733 after the wait, in three runs: up to half of the 1% that is allowed |
| 3df4dfc: `Freeze` waits until the node has stopped | Yes, by reproduction: the failed run did not record its stuck requests' answers. `RequestsGivenUpAtAFrozenFrontend` had `STALE` for a SETATTR of client 21, before the thaw. With the signal planted 30 ms late, one run of three failed so, for the same client, and its stuck REMOVE alone had been acked. At 100 ms all three failed, and at 10 ms none of six. The new `Freeze` took 3 to 20 ms, and passed all seven runs, three with the signal 100 ms late | For one node, yes: all 15 stories fail if old requests are not refused. **For several, not quite:** `Rig.Freeze` and `powerCut` now wait for each node before they signal the next, so four servers took 7 ms to stop. They should signal all, and then wait. The wait also ends silently after 2 s. Neither is mended yet **Restored:** they now signal all, and then wait |
| `rig.Moves`: a rename whose connection breaks within half a second is given up when that half second ends | Yes: it held a client that had moved on after 153 ms to a promise that [begins at 500 ms](unsteady-tests.md#a-rename-that-came-late) | Not yet checked by another. The PUT that followed at once remains, as a concurrent one, and one more follows the half second. Time-outs and refusals are recorded as before |

After b727ace the ack was a second event, at the very instant at which the write ended. The search could thus put it first,
where it did nothing, so **an acked write whose size never landed passed.** So did one whose size waited for a rival that had
overwritten its last span. Both would break promise 2. Now the ack follows its write, and only a truncate excuses it.
`TestPlantedHistoriesOfAFile` holds both histories. Seeds 0 to 3,999 pass with the stricter model; the long runs in
[the simulation's entry](../design/simulation.md) were made before it.

With fewer than eight cores, a default run misses whatever needs the storms, brief freezes, all front-ends frozen, a cut from
several enclosures, a long partition, enclosures lost in turn, or the skipped kinds of damage to drives. Races get a third of their
laps, and on two cores clients pause four times as long.

## What is open

- One run of all packages at once failed, on a machine with about a thousand runnable threads, where each of its 28
  clusters got about a quarter of a core. In most tests a request had no answer for three minutes, and five packages timed
  out. No record that was checked held a wrong answer. Two of the tests, run alone at the same load, passed. Work for
  abandoned requests may have added to it, and has [since been bounded](../design/overload.md).
- In one of those two, writes stopped for 12.6 s while reads went on. The shared disk was saturated, but the cause was not shown.
- Under overload a request for a contended key is often older than half a second, and is refused until one attempt is
  quick enough. One operation took 50 s at a load of 200. A Linux client would sleep 5 s at each refusal.
- On two cores the default run costs about 1,400 CPU-seconds, measured on that same busy machine; space takes a third of them.
