# KEEL1: the rebuild wrote off a page whose sound copy was only away

**How it showed.** A page had rotted on two drives, and the third was away for 20 s. The page was lost for good, if the cluster had not had `shoal upgrade`, or if that drive was being drained. The tester of the fix found it.

**Cause.** The fix for [CORE10](core10-lost-page-stops-a-rebuild.md). It looked only at a group's absentees, of which there are none without `absent-members`. And it took a drain for the operator's word that a drive was gone.

**Fix.** Nothing is written off without that feature, and a drain says nothing.

**Test.** `test/restart`: `APageIsNotWrittenOffWhileALostDriveMayComeBack`, for the drain. The other form was tried only with the tester's script, on real processes.

**Cost.** In those cases the rebuild waits for `shoal upgrade`, or for [`shoal declare-lost`](core10-lost-page-stops-a-rebuild.md#the-second-fix).
