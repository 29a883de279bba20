# AUDIT8: renames onto one name starved

**How it showed.** With 64 clients over four front-ends that each published `latest`, the slowest rename took 9.8 to 22 s, with up to 21 refusals in a row. The audit of 7fcd523 found it.

**Cause.** They raced in no order. One that lost for 350 ms met a newer stamp, and its repetition started at the back.

**Fix.** A front-end's renames onto one name take turns (`fs/admit/turns.go`), and [a repetition](known6-busy-mount-cannot-rename.md) has the place of its first copy.
In simulation, with syncs of 2 ms, the slowest took 5.9 to 7.7 s with turns alone, and 1.5 to 2.1 s with both. In the audit it then took 2.4 s, and two tries.
An overtaken rename cannot give way as a PUT does: a reader could see its source outlast the rename that is said to have replaced it.

**Test.** `internal/fs`: `RenamesOntoOneNameDoNotStarve`.

**Cost.** None that was measured. A rename that waits 350 ms is still refused, and one that is repeated through another front-end loses its place.
[PULSE5](pulse5-renames-onto-a-busy-name.md) has since ordered the renames of all front-ends, and a repetition no longer goes to the front.
