# LOG19: a client of very many front-ends can use up the room for locks

**Found by** the review of 613619b0.

**Cause.** [The limit on what one address stores](door3-unlocks-fill-the-metadata.md) is each front-end's own.

**A fix to try.** A limit for the sum.

**It is open.** No fix has been built.

**Marked test.** `TestOneAddressCannotFillTheRoomForLocksThroughManyFrontends` in `internal/lock`. It shows that the limit multiplies, and does not fill the room.
