# REPAIR2: rot that was found while a drive's metadata was being rebuilt was forgotten

**How it showed.** A drive rotted again in pages that its verification had gone by. Status then said that any two drives could be lost. When they were, so were hundreds of objects. The review of 7fcd523 found it.

**Cause.** The map ignored rot on a member that was being verified or filled, so that the pass could end. Readers did not even report it.

**Fix.** The pass still ends, and fills the other members. But the one that has rotted meanwhile is marked, and stays Suspect for another pass. No other copy is given up until then.
A reader reports a bad copy on such a member if its version is of the current configuration, which shows that the pass has gone by. A drive that never stops rotting can still be drained.

**Tests.** `test/restart`: `HealthyAfterRotDuringARebuildMeansThatTwoMoreCanGo`. `internal/cluster`: `ADriveThatKeepsRottingIsDrainedAllTheSame`.

**Cost.** One more pass over such a group. The mark is a new field of the map, and needs the feature `absent-members`.
