# Reads and mounts at the whole size

*2027-01-10.*

**The questions.** [The last runs](columns-at-the-whole-size.md) left four things in the way: slow front-ends, reads that wait for the slowest enclosure, pages that wait for three copies, and the mounts.
Each now has a cure that works behind shaped links or in virtual time. Do they hold where hosts withhold the CPU, and where each message has a price? Reading the quickest strips takes five times the messages, so it may lose there.
