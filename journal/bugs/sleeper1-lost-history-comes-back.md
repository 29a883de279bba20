# SLEEPER1: a front-end that had slept through a restore brought the lost history back

It takes [a fork](log4-history-forks.md), which is beyond the two drives that are promised. The tester of [the still map](../design/a-still-map.md) found it, and 25d8cf4e has it too.

**How it showed.** In virtual time, all but one enclosure were put back from old copies, and the cluster went on. Then that enclosure returned, and a session woke that had been paused since before the restore.
It wrote the lost history's map, of epoch 106, over the witnesses of the new one.

**Cause.** A look checked for a fork only when it met a map that was new to the session. The sleeper knew the lost history's last map already, and one header confirmed it.
`catchUp` had taken such a look to show that a quorum holds the map.

**Fix.** A look makes that check for a known map too. It reads a body only if three witnesses hold one earlier map.

**Test.** `internal/cluster`: `ASessionThatSleptThroughARestoreOverwritesNoWitness`.

**Limit.** As for a joiner, three of the witnesses that answer first must hold the same map of the new history. A look in the midst of a change of that may find fewer.
