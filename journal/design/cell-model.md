# A model check of one cell

*2027-01-04, amended on 2027-01-05. In force.* We check the protocol of a metadata page by running its real code through every interleaving of a few calls and faults.
We chose that over a separate specification, which would have left out the corners in which the bugs were.

**Commits.** d4df212 has the check and mends the first three bugs, and af0f1c6 and 38a8e71 add scenarios. dc75e02 and 2b7b6b4 mend the lookups. The last two bugs of cells were mended in 6c8090a. No rival was built.

## The problem

A *cell* is a page on three drives, its *members*. [Swapping all members at once](cells.md) lets two rival writers each win some of them, which is a *fork*. Whoever finds a fork *reissues* one
rival under a higher version. That change also reversed the order in which [the design](starting-design.md#3-cells) compared versions.

The tests with random faults passed, but they had also passed with most of the old rules removed. So someone who had not written the change set out to break it.

## The model is the code

| Option | |
|---|---|
| A specification in TLA+, or a second implementation in Go | That checks the model, not the code. All three bugs below were in corners that a model would have left out |
| The simulated fabric, with a pause at every Op | The simulation does that already, with one pause in a run. It cannot recognise a state that it has seen before, so it cannot afford more pauses |
| **Run the real `Read`, `Settle`, `Scrub` and `Update` on real pages, and replay a call to learn what it sends next** | Chosen. Each answer is kept, so a few thousand replays serve millions of states |

The files are `internal/cell/check_*_test.go`. An *Op* is one read, write or CAS on a drive. In each step of the search, one Op lands, times out or is resent, or an abandoned Op lands late, or a fault strikes.
A session may keep an old map until a drive refuses it. At most two drives lose data between rebuilds.

The cell's contents are a list of the updates that have been applied. Every answer must extend any list that was returned before the call began, and must agree with all other answers.
It must not hold an update twice, or one that was reported as not applied. It must not be an error. **In every state,** as if all sessions had died, a new one
must be able to read, to scrub and to update, each within seven round trips.

**What is not real.** The drives are modelled. So is the map's policy, in 200 lines that were written from `plan.go` and `recall.go`. A session makes one call at a time
and keeps its hint. Receipts do not overflow. States are told apart by a 64-bit hash.

## Bounds and counts

A scenario reads `start:calls of each session:choices for each fault:swaps timed out or resent:how far a counter may rise`.
A sixth field, if there is one, lists the members that the last fault may strike.

| | |
|---|---|
| Start | `quiet`: every session swaps all three members at once; `owned`: only the first session does; `shared`: none does; `blank`: never written; `emptied`: quiet, with two members emptied |
| Calls | `r`ead, `s`ettle, `m` scrub, `u`pdate, `t` an update that declines a second try |
| Faults | `S` restart, `P` power cut, `B` roll back, `E` empty, `X` replace, `C` recall, `M` move, `R` rot, `G` garble, `Z` zero; `*` any of those |
| | `V` evict, `F` rebuild, `L` a write that a drive loses silently, `T` rot in the same byte on each drive |

The counts are from before [reservations](old-disks-and-zeros.md), which add states. `go test ./internal/cell` exhausts the small scenarios, such as `quiet:u,r:*:0:4` and `quiet:u:*,*:0:5`.
With `-deep` it adds these, and `-scenarios` takes any other. None has a violation.

| Scenario | States | Scenario | States |
|---|---|---|---|
| `quiet:u,u,r::0:4` | 5,324,502 | `quiet:u,u:B,B:0:3` | 11,184,973 |
| `quiet:u,u,u::0:3` | 1,657,198 | `quiet:u,u:X,C:0:3` | 6,118,250 |
| `owned:ut,tu::1:5` | 1,349,730 | `quiet:u,u:RGZ,RGZ:0:3` | 2,796,106 |
| `quiet:t,t::2:4` | 2,013,009 | `quiet:u,r:RGZ,RGZ:0:5` | 1,095,537 |
| `quiet:u,u:*:0:4` | 5,095,353 | `quiet:u,u:S,R,R:0:1` | 1,480,883 |
| `owned:t,u:*:0:4` | 2,258,748 | `owned:u,m:P,RG,RG:0:5` | 8,325,768 |
| `quiet:u,m,r:G:0:2` | 751,828 | `quiet:uu,m:SP,RG,RG:0:3` | 23,999,379 |
| `quiet:t:*,*:1:6` | 918,012 | `quiet:t,m:G,B,E:0:4` | 4,898,524 |
| `blank:u:*,*:0:5` | 35,045 | `quiet:u:BE,BE,F,BE:0:6` | 286,445 |
| `quiet:u,u:L:0:3` | 91,033 | | |

Since reservations, three of these outgrow the search's bound on memory. `quiet:t,m:G,B,E:0:4` is now split by the member that its last fault strikes,
and each part ends without a violation, after about 13 million states.
The other two are split by the kinds of their faults, into twelve parts. Ten end without a violation, after 1 to 24 million states.
`owned:u,m:P,G,G:0:5` and `quiet:uu,m:S,G,G:0:3` are still undecided. Both pass the bound of 524,288 distinct steps of the code after 14 million states,
with no violation up to there, and so does the first third of the latter. It is garbling that multiplies the steps: with rot in its place, the first scenario has only 11,512.
Merging the calls that are completing a version saved only about a tenth of the states. One search can take 27 GB, so run them with `-parallel 1`.

Two sessions with any two faults are too many states. Random walks cover that and more: four sessions of three calls, six faults and three swaps that time out or are resent. `-walks 20000`, from each of the four starts, found nothing after the fixes.

## What it found

Forks, reissues and the new order held. The bugs were at their edges.

| Bug | Now | Shown by |
|---|---|---|
| **A reader lost a cell's first, acked version.** With two members zeroed, the third looked like an unfinished update of a blank page, so the reader returned the blank page | A reader never relies on a blank member | `AReaderTakesNoWordFromBlankMembers` |
| **A cell was damaged for good after two faults.** The copies of two rivals rotted, and the third member had restarted. Two copies newer than the third were taken as a sign that something newer had been acked. But rivals are never acked | Two newer copies count only if they are the same, or if one began from a version that the third member lacks | `TwoRottenRivalsDoNotCondemnASuspectMember` |
| **A sound cell was reported as damaged.** The restarted member was read before two updates, and the two rotten ones after | Damage is reported only if a second read of all members sees the same | `ACellIsNotCondemnedOnOneSurvey` |

At first we recorded two more bugs as known limits. In `blank:u,u:Z,Z:0:2`, a cell's first version is lost. In `quiet:u,s:V,B,B:0:8`, an update
takes effect after `Settle` has said that it never would. We thought that the second lost nothing acked, which was wrong. [Both are mended](old-disks-and-zeros.md), and the check now includes them.

## Each rule removed

Each rule was removed in turn, with `go test -overlay`. [The simulation's entry](simulation.md#each-rule-has-a-test) names the scenario test for each.
A member is *full* if the map says that it has every cell. "A walk" means one of the random walks.

| Rule removed | The model fails in |
|---|---|
| A fork is reissued, not copied | `quiet:u,t::1:4` |
| A version is reissued in a later configuration | `quiet:u,u:X,C:0:1` |
| A reissue is two above the highest counter | `quiet:t,m:G,B,E:0:4` |
| A sound member picks the winner among reissues | `quiet:u,m:RGZ:0:7` |
| Versions are compared by configuration, and then by counter | `quiet:u,u:B,B,B:0:3` |
| Of rivals, the one with most members wins | `blank:u,u:Z:0:3` |
| If a full member is blank, the version is reissued above it | a walk |
| The same if it is garbled | `owned:u,u:G,E:0:2` |
| A reader never ignores a newer version that is a reissue | `quiet:u,m,r:G:0:2` |
| It never ignores one of an earlier configuration | `quiet:u:*,*:0:5` |
| It ignores only the very next version | a walk |
| It never ignores a version that two members hold | only `quiet:u,r:L:0:5` |
| It ignores nothing if the other two members disagree | none that was tried |
| A swap that lands on only some members has an unknown outcome | `quiet:u,u::0:9` |
| So has one that was resent | `shared:u,t::1:6` |
| Before an unknown outcome is looked up, the version is raised so that the swap cannot land later | `shared:u,t::1:6` |
| An update starts from a version that was complete in the current configuration | a walk |

The reader's last two rules have been shown to matter only against a drive that silently loses a write.
Without them one such drive could hide an acked update, and [two still can](../bugs/lostwrite1-two-drives-lose-one-write.md). The majority among rivals matters only for a zeroed member, or a lost write.

## With the real policy

*Added on 2027-01-06.* The sketch of the policy had no returns, and no failures in a group of four, and so missed [two](../bugs/repair1-replaced-copies.md) [bugs](../bugs/core1-returning-member.md).
In a scenario that begins with `map/`, a fault strikes only the hardware, and package `cluster` itself says what the map does. `oldmap/` is the policy without the feature `absent-members`.
Such a search also keeps the marks by which a rebuild passes over a cell. Its further faults are in `check_policy_test.go`: outages, drives that are given up and reopened, drains,
full hosts, and having no free slab. In every state the cell must be readable as things stand, unless a drive is silent, and must serve every call once all are back.

Silent drives do not count against the two, so a call may fail while they are away, but may never lie. Since [REPAIR7](../bugs/repair7-zeroed-page-with-copies-away.md), that holds beside a zeroed or garbled header too.
The map learns of a fault at once, and of rot only from a call that runs alone. Sessions still keep old maps.

## The layers above

The same review went through [splits into many](splits.md), `Tx.First` and the lookups that check less than they read. The splits and `First` held:
`tree/split_test.go` pauses and kills them at every swap. `fs/name_lookup_test.go` pauses a reader *and* a change at every pair of steps, and found two bugs.

| Bug | Now | Shown by |
|---|---|---|
| **HEAD and GET reported damage** for a key that was being deleted or replaced. `resolve` read the inode while its intent was undecided, and its caller read it again after the commit. Only that read was checked | The transaction now also checks what `resolve` read | `ALookupAgainstASlowChange` |
| **HEAD found a key that never existed.** It skipped the check of its path because the file's times were old. But the create had been slow, and landed after its directory was renamed | No lookup [skips that check](lookups.md) | `HeadFindsNoKeyThatNeverExisted` |
