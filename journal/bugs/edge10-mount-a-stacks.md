# EDGE10: each `mount -a` stacked another native mount on the directory

**How it showed.** With a line of fstab that named no port, three runs left three mounts. Found by the review of 7fcd523.

**Cause.** The mount's name had the port added, so `mount` did not know it again.

**Fix.** It is named by the text that it was given.

**Test.** `test/mount`: `AMountIsNamedAsItWasGiven`.

**Cost.** None.
