# ROOM2: one full host of four made creates fail at random

**Found by** a tester of full clusters, at 613619b0.

**How it showed.** Another program filled one host's file system. 15% of creates got ENOSPC, while status showed plenty of room.

**Cause.** `Store.Claim` took a cell in any group, and gave up if a member's host had no room for it.

**Fix.** A claim notes the drives that refuse it, and goes on to a group without them.

**Test.** `TestClaimsGoRoundAFullHost`.

**What is left.** If every group has a member on a full host, as with three enclosures, creates still fail. Status says `HOST_FULL`, but its room for more files counts cells that no host can back.
