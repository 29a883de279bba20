# FROZEN5 and BUCKET7: S3 followed no link into a snapshot

**Found by** two testers of 613619b0.

**How it showed.** After `ln -s .snapshot/v3 current`, a mount read `current/labels`. A GET of it got 404, and `current/` listed as empty.

**Cause.** The walk through links found no entry named `.snapshot`, and took the link for dangling.

**Fix.** The walk stops there with the key that has no link. A GET or a listing goes on with that key, so all the checks of rights and grants apply to it. A DELETE below such a link is refused.

**Test.** `TestAKeyFollowsALinkIntoASnapshot` in `test/projects`.

The first fix left the link out of its own directory's listing, so a mirror of that lacked it. A listing now asks for the key that has no link, as a GET does, or for the first key below it.
The same test covers that.

**What is left.** A target with `..` after `.snapshot` leads nowhere. A listing leaves out a link to a file in a snapshot that its caller may not read.
