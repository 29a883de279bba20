# SPUME3: a native mount showed no links for a file that another machine had just renamed

**How it showed.** One mount had `x` open and renamed `y` onto it, while another renamed `x` to `z`. In 142 of 300 races the first showed `z` with 0 links, and `link` gave ENOENT, until the file was closed. Found by the tester of the mount's fixes.

**Cause.** The mount had given the file a hidden name, and took one off its count of links. A cluster with `hidden-links` has done so already. That made no difference while the count was 0.

**Fix.** The mount learns from the count after it has hidden a file whether the cluster leaves hidden names out, and then takes nothing off. That also covers a `link` that races with an `unlink`.
If such a file lost its new name too, it was hidden a second time, and the first hidden name stayed for good. That one is now removed.

**Test.** `TestAnOpenFileThatAnotherMachineSavesFromItsRemovalHasALink` in `test/mount`.

**Cost.** One more round trip for a mount's first `unlink` of an open file. Without `hidden-links`, for each.

**That left the count one short if a `link` raced with the very first hiding on a mount.** That looks just like a cluster without the feature, and a cluster does not tell a mount its features.

**The second fix.** [The cluster now keeps open files](../design/lingering-files.md), so the mount hides no name, and shows the count that it is told. The test is `TestALinkThatRacesWithAMountsFirstUnlinkIsCounted`.
