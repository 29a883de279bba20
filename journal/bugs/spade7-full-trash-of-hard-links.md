# SPADE7: with full metadata, `trash empty` and `trash restore` hung on a removed tree of hard links

Found by the tester of [the fix for FS14](fs14-restore-lacks-hard-links.md), which had caused it.

**Cause.** Both commands first take the tree apart. A tool never measured the room that was left, so it kept names until the reserve had gone.

**Fix.** A removal measures that room if its session has not done so for 2 s. `trash empty` keeps no hard links of a tree that it is about to delete. A restore of such a tree fails with "no space" until there is room.

**Test.** `test/projects`: `EmptyingTheTrashEndsARemovalThatWaitsForRoom`. It does not cover the measuring.

**Cost.** Not measured.
