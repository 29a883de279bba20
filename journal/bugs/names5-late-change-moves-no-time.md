# NAMES5, NAMES6: a late change of a busy directory left its times as they were

Found by the review of 613619b0. A front-end was stopped for 2 s during a change in a busy directory, whose term ended meanwhile.
An acked name then appeared under the old mtime (NAMES5). If the client had timed out and sent its DELETE again, neither time moved, and Linux went on listing the key (NAMES6).

**Cause.** The step that moves the times after a slow commit ran under the request's context, which the close had cancelled. A repeated DELETE, which finds no key, did not do it either.
And that step kept the mtime whenever the request was too old, in case a newer one had set it.

**Fix.** The step outlasts the connection. A DELETE that finds a delete's tombstone does it too, once for each directory of a batch.
It moves the mtime unless that has been set, which shows as a flag, or as a time that is neither the term's end nor the ctime.

**Price.** One more read for the DELETE of a key that has just been deleted. In a directory that has been busy, that also moves the times.

**Tests.** `TestALateChangeOfABusyDirectoryMovesBothItsTimes` and `TestARepeatedDeleteMovesTheTimesOfADirectoryThatWasBusy` in `internal/fs`.

**Left.** Only the ctime moves if the mtime was set meanwhile, or if another name changed and then the directory's mode or owner. Neither moves if the front-end dies between the two steps, and the request is never repeated, or is a conditional PUT whose repetition fails.

**Marked test of what is left.** `TestALateChangeOfABusyDirectoryMovesItsTimesThoughItsFrontendDies` in `internal/fs`.
