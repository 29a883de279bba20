# RUN8: drains that overlapped each passed the check for room, and together filled the cluster

**How it showed.** The second tester of the operator's tools drained four of twelve enclosures, each before the last had moved its data. Each was told that the rest would be under 80% full. They ended 100% full.

**Cause.** The estimate began from the usage of the serving drives, which leaves out what is still on draining and lost ones. It was also made only before the question, which may wait long for its answer.

**Fix.** It adds the data on those drives, and is made again after the question.
Two commands that were confirmed within the same moment could still each miss the other. So the swap of the map now fails if another drain has begun since the estimate, which is then made again (`BeginDrain`, in `admin/hardware.go`).

**Tests.** `test/restart`: `ADrainCountsTheDataThatAnotherHasYetToMove` and `OfTwoDrainsThatAreConfirmedAtOnceOneIsRefused`.

**Cost.** While a drive is draining or lost, `drain` and `replace` read the record of every segment twice before they begin.
