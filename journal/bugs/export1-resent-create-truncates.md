# EXPORT1: a resent CREATE made Linux truncate newer bytes

Found by the review of 613619b0. Linux 6.1 made a file with `O_CREAT|O_TRUNC`, and the reply was lost. Another machine wrote to the file. After the resent CREATE, it was empty.

**Cause.** The repetition found its own file, now with bytes, and got [the ESTALE that makes an older Linux truncate](user6-create-skips-truncation.md).

**Fix.** Before that refusal, the front-end looks for the call's id in the entry. A call that made the file gets its first answer.

**Price.** One more read for a CREATE by Linux that finds a file with bytes. **Test.** `TestAResentCreateIsNotWarnedOfItsOwnFile` in `internal/nfs`.
