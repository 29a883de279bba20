# LOG14: three checkpoints took over 70 s, with no fault

**What was seen.** [One run](../design/snapshots.md#what-a-snapshot-costs-a-checkpoint) at 80 front-ends, with drives in memory, passed its limit and gave no figures. The 70 s were for the whole run, and not for one stall.
[Another](../runs/reads-and-mounts-at-the-whole-size.md#on-32-cores) passed a limit of 200 s, for three protocols. Each was the first of its series, and a virtual machine's first run is the slowest in most of this journal's tables.

**The trial.** `scripts/crowd.sh --rows cycle --protocols nfs`, with 80 front-ends and a deadline of 150 s, ran twelve times on a new machine of 32 cores. Each run had a new cluster. Two builds took turns, two runs at a time, and differed only in their quotas.

| Run | Took, s | Worst stall, s | The kernel's CPU, s | The programs', s | The host withheld, s |
|---|---|---|---|---|---|
| The first | **41** | **6.28** | **489** | 318 | 19 |
| Two during which the host was busy | 35, 35 | 3.55, 3.49 | 291, 287 | 307, 304 | 68, 66 |
| The other nine | 27 to 31 | 2.47 to 2.93 | 245 to 270 | 259 to 288 | 0 to 8 |

**The verdict.** It did not come back in 36 checkpoints, and no request was sent again. A run takes 30 s at best, so the limit of 70 s left little slack.
The first run alone costs the kernel nearly twice the CPU, for the same work. That fits memory which the host has yet to back, since the drives and 128 processes touch tens of GB for the first time. A busy host adds to that.

**What was not shown.** The run itself left no logs, so this is the likely cause, and not a proof. A probe that wrote 512 MiB to `/dev/shm` was about as quick before the first run as later. It may have got memory that the builds had used.
