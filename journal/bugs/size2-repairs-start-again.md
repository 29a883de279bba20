# SIZE2, DATA5: a repair that took over two minutes started again, and might never end

**How it showed.** The review of 7fcd523 ran a front-end on simulated drives of 15 TB, where one segment is mended in 1,561 steps. With one drive at 80 ms an Op,
no strip was ever rebuilt, that drive was never drained, and the scrub never reached the later rows.

**Cause.** `tender.attempt` ended every task after two minutes, whatever its size. A pass records nothing until its last row, and the next began at row 0.

**Fix.** A task is ended only after two minutes without progress. Each step that grows with a segment notes progress: mending or inspecting some rows,
reading back-references, asking which pieces are live, and copying them.

**Tests.** The new package `test/fullsize` runs a rebuild, a drain and a scrub on drives of 14 TiB, with a client active and one drive slow.
`TestATaskThatMakesNoProgressIsGivenUp`, in `internal/stripe`, holds the other side.

**Cost.** A session mends three segments at once, and a slow one now keeps its turn until it is done. A segment that becomes more urgent meanwhile waits for that.
