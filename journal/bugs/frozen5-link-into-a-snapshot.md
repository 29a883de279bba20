# FROZEN5 and BUCKET7: S3 followed no link into a snapshot

**Found by** two testers of 613619b0.

**How it showed.** After `ln -s .snapshot/v3 current`, a mount read `current/labels`. A GET of it got 404, and `current/` listed as empty.

**Cause.** The walk through links found no entry named `.snapshot`, and took the link for dangling.

**Fix.** The walk stops there with the key that has no link. A GET or a listing goes on with that key, so all the checks of rights and grants apply to it. A DELETE below such a link is refused.

**Test.** `TestAKeyFollowsALinkIntoASnapshot` in `test/projects`.

**What is left.** The listing of the directory that holds the link leaves it out. A target with `..` after `.snapshot` leads nowhere.
