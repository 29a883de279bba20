# A map that stays still under uneven load

**The problem.** The review of 25d8cf4e ran on 128 machines with no fault. The judge avoided an enclosure 15 times in 12 minutes, and the map went through about 500 epochs.
Each avoidance copies 3 to 5% of all metadata, which is over a terabyte at the planned size.

Ragged links show the same on one machine. Of 24 links of 30 MB/s, three run at a quarter and five at 60%, and one of each kind changes places every 3 s.
Eight front-ends save and restore one checkpoint. In the rows with stops, one enclosure at a time is also stopped for two thirds of 10 s, in stops of up to 1.5 s. Each row is one run, on four busy cores.

| | Epochs | Avoided | Enclosures voted silent | Evicted | Save, of the roofline |
|---|---|---|---|---|---|
| Ragged: 25d8cf4e | 143 | 7 | 0 | 0 | 23% |
| ...the new judge and audit | **2** | 0 | 0 | 0 | 35% |
| With stops: 25d8cf4e | 129 | 4 | 6 | 0 | 14% |
| ...the new judge and audit | 67 | 0 | 7 | 0 | 17% |
| ...and a patient link | **17** | 0 | 1 | 0 | 23% |

## Where the epochs came from

| Cause | What was done |
|---|---|
| An avoidance, its rebuilds, the return, and the moves that even the load out again: about 20 epochs in all | The judge, below |
| A stop of over 1.1 s is voted silent: about 10 epochs | The link waits three times its longest silence of the last 30 s, up to 2.5 s. The first long stop of a steady enclosure is still voted on |
| The audit made an epoch for a witness that was late with the last one, which could leave it behind again | It is sent the map. I found this by reading: these runs had none |
| A renewal for every 10 s of writing, which keeps [restarts](restarts.md) short | It stays. It follows the load and not its unevenness, and copies nothing |
| Evictions | None was seen, so nothing was changed |

The link's 2.5 s cannot be much longer. A session that gives up 2 s before the others do stops serving.

## The judge

[The old trial](slow-enclosures.md) convicted at once, if an enclosure was late and did under 0.4 of what the others could. A link at a quarter is just that.
To survive being asked only once, it had stopwatches, forgave a hiccup, and remembered passes.

| Option | Verdict |
|---|---|
| No trial: latency for many seconds | Not built. The whole queue gathers at the slowest link, so a link at a quarter is as late as one that stutters |
| No trial: throughput against the others' peak | Not built. Under a light load, one that stutters does as much as the others |
| Let enclosures report their own stops | Not built. Links and syncs would each need a mechanism too |
| **A plain trial, repeated for 8 s, with the line at an eighth** | Chosen. Repeating it forgives hiccups, so the stopwatches and the memory went |

A trial has eight rounds, 25 ms apart, and a suspect is late if they take a second. So it measures the share of time that is lost: a third passes, and nine tenths fail.
Syncs have rounds of their own, so syncs of 200 ms are caught again.

It cannot flap quickly. The hold-down begins at 10 s, and doubles with each relapse within an hour.

**The price.** An enclosure that really stutters was avoided in about a second. In the fault test it now took 9.6 s, and pages with a copy there wait meanwhile.
[A tester](#what-a-tester-found) has measured what that costs a checkpoint.

**A mistake.** A round that went to a hung drive kept its turn, so every later trial was late, and a healthy enclosure was avoided. Rounds now choose their drive by the latest map.

## Crowds that join

Each join was an epoch. Joiners that meet now leave applications on a witness, and after up to a second one of them admits all: see `session_applications.go`.
In virtual time, 160 that start within a second took 8 epochs. On real processes, 24 joined 8 others in 3 epochs and 2.3 s.
`shoal up` still started four front-ends at a time, and each four waited their second: 80 over 24 took 7.2 and 9.1 s, against 1.8 and 2.0 s for 25d8cf4e. It now starts all at once, in 1.1 to 2.6 s.
The wait was at first a second at every size, so eight front-ends took 1.08 s to restart. It is now 40 ms for each session, up to that.
My first version looked for a crowd only before its proposal, and took 75 to 158, since most passed that check before anybody had applied. A joiner that loses now goes back to wait.

## What a tester found

**A slow enclosure costs a checkpoint more than it did, even with [columns](columns.md).** Stripes skip it, but pages wait until it is avoided.
This is `slowdown -flags '--rounds 2'`, with 4 front-ends and 8 enclosures on four cores of a very busy machine. Each cell is one run, with its round without a fault in brackets.

| Stall, s | 25d8cf4e | With columns and this judge |
|---|---|---|
| Stopped for 450 ms in every 500 | 2.42 (2.31) | **4.19** (1.26) |
| A link of 100 Mbit/s | 2.45 (1.28) | **3.40** (1.58) |
| ...and the restore after that | 1.0 | **5.1** |
| Stopped for 1.5 s in every 2 | 2.73 (1.45) | **5.79** (1.75) |
| Killed | 3.04 (1.24) | 1.98 (1.20) |

In virtual time, five checkpoints of 0.08 s ran a second apart. Behind a link of 1 MiB/s they took 3.7, 1.8, 1.2, 0.04 and 0.04 s, where 25d8cf4e took 2.0 and then 0.04.
Beside a stutter they took up to 0.5 s, against 1.0. `TestWhatASlowEnclosureAddsToACheckpoint` bounds both.
The loss stays. It is the price of waiting for many seconds, and only pages that could do without their slowest copy would remove it.

**The register.** `catchUp` kept promises, undid no later acceptance, and passed the register's model, with rivals, changes of witnesses and old disks.
Its guard against a fork was weaker than it claimed: see [SLEEPER1](../bugs/sleeper1-lost-history-comes-back.md).

**Joiners.** Of 24 that joined together, eight were killed and eight were paused for 2 s, and in a second round for 9 s. All served in the end, and no session was left over.

**Tests that had ceased to reach the judge.** The audit's stutters of 2 and 6 s now last 16 s or more. Of 12 slow seeds of the simulation, 6 lasted until the enclosure was avoided, where 11 had. So twice as many run.

The audit's three tests of the judge pass. In those, the slowest step beside one stuttering enclosure took up to 20 s, and 28 s beside two, on overloaded cores.
A first run of two of them failed, one with ENOSPC, after the tester's shell had killed an enclosure of each with SIGHUP.
