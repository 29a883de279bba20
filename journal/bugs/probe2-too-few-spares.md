# PROBE2: the sixteenth bad sector lost a whole drive

**How it showed.** The tester of the fix for [DRIVE2](drive2-sectors-that-stay-bad.md) gave three drives 20 sectors of `shoal.fast` each that no write cured. No page had two bad copies.
All three drives were lost within seconds, and up to a quarter of the GETs failed. 4766841 served them all.

**Cause.** That fix had only 15 spares, and the front-ends' mending used them up at once.

**Fix.** 448 more spares lie beyond the end of `shoal.fast`, which grew only as they were used ([until FLINT1](flint1-spares-on-a-full-host.md)). The rest of each superblock's block lists them (`enclosure/spare.go`).

A drive with more than 463 such blocks, nearly 2 MiB, still counts as a failed drive. Keeping it open for reads alone was rejected on paper: a page cannot be read until its bad copy has been mended, and one member may not refuse an update that another has taken.

**Test.** `internal/enclosure`: `TestManyMoreBlocksThanThereAreNearSparesCanStayBad`.

**Cost.** On a worn drive, each transfer searches a longer table; not measured. An earlier build forgets the far spares, and then finds their blocks bad, which they are. Status does not say how many spares are left.
