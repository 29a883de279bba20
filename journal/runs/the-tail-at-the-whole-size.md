# The tail at the whole size

*2027-01-10.*

**The question.** [In the last runs](reads-and-mounts-at-the-whole-size.md), the last writer ended 0.7 to 4.3 s after nine in ten, with almost no throughput meanwhile. The table blamed several enclosures.
What do those last writers wait for: strips, pages, TCP's timers, their front-end, or their own machine? One machine does not show that tail.
