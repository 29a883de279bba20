# Jobs stop for a checkpoint

*2027-01-10. In force.* Work that can wait stops while a checkpoint is being saved, on every session, for up to 30 s. `internal/pace/rush.go` has the rule, and [the manual](../../docs/jobs.md#speed) what operators see.

## The problem

A checkpoint beside a removal stalled 19 to 33% longer, and the aim was 10%: see [jobs](jobs.md#a-checkpoint-beside-a-job). The budget had four holes.

- It slowed a job, and never stopped it. On a small cluster it still allows a tenth of the full rate.
- An operation paid afterwards. So 128 on each front-end were begun however many clients waited.
- A session knew only of its own clients. A command has none, so `clone`, `fsck` and `replicate run` never gave way.
- The reapers and scheduled backups had no budget.

## Decisions

The rejected designs lost on reasoning, unless a figure is given.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What is a checkpoint? | Eight changes that wait at once on a front-end, and the second after that | Any waiting client, or the load that shedding publishes. The reads of a corpus never end |
| How do others hear? | One flag in the heartbeat, which is sent at once. 25d8cf4e ignores it | A record, which is a hot page at the worst moment. Making the flag news would have every session read 80 beats twice over |
| When do they stop? | Once a quarter of the front-ends say so | For any one. Among 80, some are always busy |
| How is starving ruled out? | One number: the time yielded, less the time without a rush, up to 30 s | A limit for each rush. One calm second would renew it. A trickle during a rush would leave the reapers behind under steady deletes |
| With what does a front-end begin? | No patience | All of it, as at first. Front-ends that kept restarting under load would never have worked |
| Small jobs? | Their first second is free | Otherwise `rm -r` of three files, or a pod's clone, could wait for 30 s |
| While room is short? | Nothing stops | The checkpoint may be waiting for that very room |

The budget stays, for the reads between checkpoints and for writes that never let up. The sweep, the scrub and rebuilds keep their own rests.

## What it gains

`TestCheckpointsBesideAJob` with `-job-files 60000 -frontends 8`, over 4 enclosures in virtual time. Each cell is the mean stall in seconds of six checkpoints of one run, or of four with 800 writers.
The job is back at full speed before each. One checkpoint differs from the next by a tenth, so a cell is good to about 5%.

| | 200 writers: before | Now | Now, with 32 operations at once | 800 writers: before | Now |
|---|---|---|---|---|---|
| Alone, with the warming up | 0.52 | 0.52 | 0.50 | 1.27 | 1.20 |
| Beside a removal | 0.65 (+25%) | 0.62 (+19%) | 0.57 (+13%) | 1.50 (+18%) | 1.23 (+2%) |
| Beside the reapers | 0.61 (+17%) | 0.61 (+17%) | 0.56 (+12%) | 1.32 (+4%) | 1.24 (+3%) |
| Beside the work list | 0.55 | 0.53 | | 1.34 | 1.27 |
| Beside `fsck`, of empty files | 0.55 | 0.55 | | | |
| Beside a backup, of empty files | 0.52 | 0.54 | | | |
| Beside a clone | 0.53 | 0.58 | | | |

**The cost was a share of the stall, and is now up to a tenth of a second.** That is the time for which a simulated front-end is busy with the 128 operations that it has begun.
They cannot be stopped half-way, since clients could meet their intents. It also explains why pacing the reapers had gained nothing. Allowing 32 saves a third to a half of it. That was left out, since
its cost to the rates was not measured, and a checkpoint of 15 s would not notice.

REAL

## The gates of upkeep at size

GATES

## Wrong guesses

- *"Stopping the job will end its cost."* For a checkpoint of half a second it hardly changed that.
- *"Every job should have its free second."* `fsck` then had two, and a small check never stopped.
- *"The enclosures limit eight front-ends."* Three times as many gave a removal 14% more, and a clone nothing.
