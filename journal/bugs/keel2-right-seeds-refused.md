# KEEL2: the right seeds kept every front-end out, with one server down

**How it showed.** An enclosure was down while another was added. After a power cut one server of the new one stayed down, and nobody could join. So it was if a seed was blank, had just been
moved, or was the last address of a retired enclosure that had once been moved. The tester of the fix found it.

**Cause.** The fix for [TOOL3](tool3-front-end-joins-another-cluster.md). It judged the seeds that showed no signpost by the first signpost alone, which is only a hint.

**Fix.** They are judged by all the signposts, and by the maps that those lead to. A seed whose drives are blank, or are this cluster's, agrees. The map keeps the last eight former addresses of each enclosure.

**Tests.** `internal/cluster`: `ASeedThatIsDownKeepsNobodyOutThoughASignpostLacksIt` and `ASeedWithBlankDrivesKeepsNobodyOut`. The forms with moved servers were tried only with the tester's script.

**Cost.** One more read of the map for each join or status. The map has a new field, `FormerServers`, with no feature. An earlier build drops it, and such a seed must then be taken off the list.
