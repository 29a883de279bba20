# LOG19: a client of very many front-ends can use up the room for locks

**Found by** the review of 613619b0.

**Cause.** [The limit on what one address stores](door3-unlocks-fill-the-metadata.md) is each front-end's own.

| Option | Outcome |
|---|---|
| Divide the allowance among the front-ends, as the review of 25d8cf4e proposed | Not built. With 80, a Linux client could lock only 6 new files a second, in place of 500, although such a cluster has ample room |
| Count each address in a shared record | Not built. It would cap a native mount, which uses all the front-ends, at 500 a second, and add a commit |
| Divide it only as far as the room demands | Kept |

**Fix.** Through all the front-ends together, an address may keep an eighth of the metadata in accounts. Each front-end gives it its share of that, and no more than before.
The pace stays as it was while the cluster has 60 MiB of metadata for each front-end.

**Test.** `TestOneAddressCannotFillTheRoomForLocksThroughManyFrontends` in `internal/lock`. It pretends that the metadata is tiny, and does not fill it.
