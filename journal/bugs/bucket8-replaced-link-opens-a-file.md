# BUCKET8: copying a link onto itself made a private file public

**Found by** the review of 613619b0.

**How it showed.** A key was a link to a file of mode 0600, in a public bucket. Its owner copied it onto itself to set its content type, and strangers could then read it.

**Cause.** `objectMode` narrowed a new object's mode only by a regular file that it replaced.

**Fix.** A link is followed, and the mode is narrowed by its file and by the directories on the way there. If the caller cannot follow it, as when it is absolute or leaves a granted prefix, the mode is 0600. A link that dangles, or leads to a directory, narrows nothing.

**Price.** A PUT over a link reads the link's path.

**Test.** `internal/s3`: `AnObjectIsNoMoreOpenThanWhatTheLinkThatItReplacesLedTo`.
