# Checking the promises from outside

[test/faults](../test/faults/README.md) lists each promise with its test. This is how the checker came to be as it is, and what it found.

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

A reading of the [server's trunk](small-requests.md) found three more. None lost data:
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
| b727ace: the simulation takes a write that extends a file as two steps | Yes. The promises make acked writes visible, and renames and PUTs atomic, but not a write in flight. This is now a [known limit](../docs/operating.md#known-limits) | **No; restored.** See below |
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

After b727ace the ack was a second event, at the very instant at which the write ended. The search could thus put it first,
where it did nothing, so **an acked write whose size never landed passed.** So did one whose size waited for a rival that had
overwritten its last span. Both would break promise 2. Now the ack follows its write, and only a truncate excuses it.
`TestPlantedHistoriesOfAFile` holds both histories. Seeds 0 to 3,999 pass with the stricter model; the long runs in
[the simulation's entry](simulation.md) were made before it.

With fewer than eight cores, a default run misses whatever needs the storms, brief freezes, all front-ends frozen, a cut from
several enclosures, a long partition, enclosures lost in turn, or the skipped kinds of damage to drives. Races get a third of their
laps, and on two cores clients pause four times as long.

## What is open

- One run of all packages at once failed, on a machine with about a thousand runnable threads, where each of its 28
  clusters got about a quarter of a core. In most tests a request had no answer for three minutes, and five packages timed
  out. No record that was checked held a wrong answer. Two of the tests, run alone at the same load, passed. Work for
  abandoned requests may have added to it, and has [since been bounded](overload.md).
- In one of those two, writes stopped for 12.6 s while reads went on. The shared disk was saturated, but the cause was not shown.
- Under overload a request for a contended key is often older than half a second, and is refused until one attempt is
  quick enough. One operation took 50 s at a load of 200. A Linux client would sleep 5 s at each refusal.
- On two cores the default run costs about 1,400 CPU-seconds, measured on that same busy machine; space takes a third of them.
