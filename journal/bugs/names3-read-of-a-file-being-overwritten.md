# NAMES3: a read of a small file that is being overwritten starves

Found by the review of 613619b0. Twelve clients overwrote a file of 4 MiB about 1,000 times a second. One of the first four GETs had no answer after 20 s. **It is open.**

**Cause.** Such a read needs up to 17 chunks to be unchanged at its check. After four failures it reads their leaves one after another, which makes that far less likely.

**Tried.** [This patch](names3-refresh-side-by-side.patch) reads each leaf once, and side by side. All 24 GETs of two runs were then answered, but took up to 12 s, on a busy machine.
It narrows the bug and does not end it, and it changes the timing of every contended transaction. So it was not kept. A whole fix needs a head start for readers, or a bound on the attempts.
