# ROOM7: a stall of 4 s freed removed files that were open

**Found by** a tester of full clusters, at 613619b0.

**How it showed.** At 90% full, files that were open on a healthy mount were removed elsewhere, and the enclosures then stalled for 4 s. Reads of those files got ESTALE.

**Cause.** The grace of a lingering file ran by the clock, also while no mount could ask after it. After the stall, the reaper raced the mount. An outage of over a minute did the same with any amount of room.

**Fix.** The grace goes by `Session.ServedWithin`. That leaves out each gap between heartbeats beyond its first second, and the times at which a group could not be used.
A front-end counts the time before it joined only once it has served for 5 s. At first it never did, and `TestShortSessionsSweepEveryPage` showed that sessions of 10 s then freed nothing.
What is left adds up, so hardware that flaps still lets room come back.

**Price.** A front-end that has just joined frees no lingering file for 5 s, or 3 s while room is short.

**Test.** `TestAGraceDoesNotRunDuringAnOutage`, in `test/projects`.

**What is left.** After an outage in which every front-end ended, a mount has only those 5 s to ask after a file that was removed just before.
A tool, such as `shoal trash empty`, knows nothing of outages from before it started.

**Marked test of what is left.** `TestAnOpenFileOutlastsTheEndOfEveryFrontend` in `test/projects`.
