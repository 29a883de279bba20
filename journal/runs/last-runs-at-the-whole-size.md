# The last runs at the whole size

*2027-01-10.*

## Two faults, and the mounts' samples

**The questions.** [The last runs](the-tail-at-the-whole-size.md#what-stands-in-the-way) left two things untraced. A dead enclosure and a frozen front-end added 8 s to a save: what did the writers wait for?
And through mounts, samples waited for seconds, where they took 0.3 s over NFS: where? Neither showed on one machine.
