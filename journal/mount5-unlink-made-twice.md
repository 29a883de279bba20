# MOUNT5: after two minutes without a network, one `unlink` removed two files

**How it showed.** The reply to a REMOVE was lost. 125 s later another machine made that name again. The network came back, the mount sent the REMOVE again, and the new file was gone. Found by the review of 7fcd523.

**Cause.** The mount sent a call again for ever, and the cluster forgets a call's id after two minutes.

**Fix.** A change of names or attributes is not sent again once 110 s have passed since its first copy that had no answer. It fails with EIO. Calls that were never sent go on waiting.
The last copy could itself be held until the id is forgotten, so each also [bears the date](mount6-held-write.md) of that first one, and the commit refuses it 115 s after that.

**What remains.** A WRITE of a living program is still sent again after two minutes. Failing it would end every checkpoint that was under way. It cannot reach another file, and its `close` has not returned,
so it may come last. But a reader who saw it before another client's overwrite will see it come back.

**Tests.** `internal/mount/pool`: `ARemovalIsNotSentAgainOnceTheClusterMayHaveForgottenIt`. `internal/nfs`: `ACopyIsRefusedOnceTheFirstMayHaveBeenForgotten`.

**Cost.** An outage of over 110 s fails the changes of names and attributes that were in flight when it began.
