# Columns at the whole size

*2027-01-10.*

**The questions.** With a machine for each node, do [columns](../design/columns.md) end the convoy behind the slowest enclosure, now that upkeep runs beside them? Does the map stay still?
Do the cures for long round trips hold where the delay follows the hosts' load? And what is the bottleneck then? Shaped links on one machine cannot tell, since they withhold no CPU, and eight front-ends are not eighty.
