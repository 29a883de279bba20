# PUB7: with write-behind, a refused write showed as an early end of file, a hole or SIGBUS. Also PUB4 and LOG29

**Found by** the review of 613619b0.

| | How it showed | Cause | Fix |
|---|---|---|---|
| PUB7 | At a quota, `read` ended before bytes that `write` had accepted | It flushed, but never asked for failures | The mount remembers the ranges that it has accepted and lost. A read of one fails, through each descriptor that was open then |
| PUB4 | SQLite died of SIGBUS | It extends its index by single bytes, and maps that. The bytes were refused later | One byte beyond a gap, through a descriptor that can be mapped, is never written behind |
| LOG29 | Records with gaps between them landed beyond one that was refused | Only a block that continued another waited for it | A block waits for every accepted one below it that extends the file, and shares its refusal |

**Price.** Writes that extend a file with gaps go one at a time. Those within its size do not, so give a file its size first.

**Tests.** `RefusedWritesShowAsErrors` and `ABlockBeyondAGapSharesTheRefusalOfOneBelowIt`.

**Left.** A program that extends a file by larger writes and then maps it gets SIGBUS if those are refused, and `sendfile` ends early. A refused write within the file's size leaves what was there, for other readers to see.

**Marked test of what is left.** `TestAMappingOfWritesThatWereAcceptedCanBeRead` in `test/mount`.
