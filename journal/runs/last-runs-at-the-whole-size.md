# The last runs at the whole size

*2027-01-10.*

## Two faults, and the mounts' samples

**The questions.** [The last runs](the-tail-at-the-whole-size.md#what-stands-in-the-way) left two things untraced. A dead enclosure and a frozen front-end added 8 s to a save: what did the writers wait for?
And through mounts, samples waited for seconds, where they took 0.3 s over NFS: where? Neither showed on one machine.

## The mounts' pace

**The question.** The trace showed that mounts copy the whole save into fresh memory in its first seconds, which takes the clients' cores, and that restores are bound by a window of 12 reads.
What do pacing the writes, and a window of 48, gain where the clients' hosts withhold the CPU?

## Power cuts on ten machines

**The question.** Does every acked write survive when real machines lose their page caches and their connections at once? Processes that share one kernel cannot show that.

## The final build, in turn with 25d8cf4e

**The questions.** Over three turns, is the median stall within 1.5 times the limit, and the worst within twice, through each interface? Also with uneven clients, and within 2.5 times with two faults at the peak?
How many files, lookups and samples a second do 20 and 80 front-ends serve, beside a bare relay?

The pool had no 128 machines to lend then. So the 80 front-ends shared 40 machines of six cores, and the rest was as before.
