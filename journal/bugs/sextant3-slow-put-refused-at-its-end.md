# SEXTANT3: under a limit of bandwidth, a large PUT can be refused at its end, and so can every retry

**Found by** the tester of the core, with no fault and no rival.

**How it showed.** With `--bandwidth 256KiB`, a PUT of 34 MiB was taken in for 137 s, and then got `503 SlowDown`. So did 9 MiB at 64KiB. 130 MiB at 1MiB passed.

**Cause.** The limit keeps the socket's window closed. `arrival` takes that for a hold-up, and dates the last byte 64 MiB back, or from the connection's start. The commit then refuses the request as 115 s old.
By reading, any other back-pressure that is as slow does the same.

The tester of the clients found it too, as SOCKET4, and once saw long PUTs with no limit refused after an enclosure's outage of 3 s. 613619b0 has it too.

**Fix.** The date stays as it is, since the client may have written the rest of the body by then, and given up. But age alone refuses a request only because the stamps that overtook it may have been dropped.
So once it is a minute old, a PUT or a part looks at its target's stamps every 20 s, as [a long copy](tardy1-long-copy-undoes-slow-put.md) does (`s3/lookout.go`).
Its last byte is dated only at the end, so a look that finds something newer refuses nothing. The looks begin again from then, and count only if the final date is no earlier.

**Tests.** `internal/s3`: `AnUploadMayOutlastTheStampsUnlessItHasBeenOvertaken`, `ALookoutVouchesOnlyForADateSinceWhichNothingNewerCame`.
On real processes, the PUT of 34 MiB passed after 134 s. So did all six of the other tester's, of up to 165 s, with an enclosure killed for 3 s.
PUTs of 143 s whose key was put or deleted elsewhere, 3 s or 65 s in, were still refused.

**Cost.** A timer for each upload, and a read of metadata every 20 s for a long one.

**Waiting for the first turn.** The looks at first began with the body, so a PUT or a part that had waited 115 s for its first turn, or for memory, was still refused.
They now begin before those waits. The first of the tests above has two such PUTs, one of which is overtaken.

**What is left.** Any other S3 change that waits so long gets `503 SlowDown`, and so do the later keys of a batch that lasts so long. A delete also changes directories, whose stamps the looks do not cover.
An SDK's numbered attempt is refused after five minutes. None of that has a test.
