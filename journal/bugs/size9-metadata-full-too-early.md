# SIZE9: metadata was declared full when 60 to 70% of it was in use

**How it showed.** In simulation, with 60% of the cells taken, the cluster said 89% and refused a create. The review of 7fcd523 found it.

**Cause.** A group's last tract is short and soon full. Its share of new pages then went to the next tract, which filled twice as fast. The estimate read tracts at even steps, which could be just those.

**Fix.** A session that meets a full tract draws another at random. The estimate takes the places in a group in turn, so it is fair also to clusters that have filled unevenly.

**Test.** `TestUsageIsRightWhenAGroupsLastTractIsShort` in `internal/cell`.

**Cost.** When all metadata is full, a session reads four more ledgers before it gives up.
