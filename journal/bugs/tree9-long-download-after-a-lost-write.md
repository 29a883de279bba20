# TREE9: after a front-end had died, a file of over 4 GiB could not be downloaded

Found by the tester of the fix.

**How it showed.** Every download failed at its second window.

**Cause.** [SEC10's fix](sec10-new-bytes-under-the-old-etag.md) moved the ctime for a half-done write only in a download's first window. Later ones just failed.

**Fix.** They now move it too, for the whole file. That download fails, as one of a file that has changed must, and the next succeeds.

**Test.** `TestALongFileCanBeDownloadedAgainAfterAWriteWasLostHalfWay`, in `internal/fs`.
