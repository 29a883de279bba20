# SHORT1: two mounts with unsaved stores shorten one file at once, and wait for each other

**How it showed.** Two mounts each stored a byte into one page of a file of 100 bytes. One truncated it to 50, and the other to 10. Both calls took 5.3 s, and the first's `msync` got EIO. Its byte was not saved.
Found by the independent check of [map leases](../design/map-leases.md), and repeated in every run since.

**Cause.** A truncation is answered only when the other mounts have returned their leases, for which they must drop their pages. But the kernel writes no page of a file back until its own truncation has been answered.
So each waits for the other, until one lease is taken away. A page without a lease is not merged. It takes two truncations that both shorten the file, so the larger size must come first.

**Still open.** These were thought through, and none was built:

| Idea | Why not |
|---|---|
| Answer a truncation that holds up its own mount's drop, and leave its recall to the next `fsync` or `close` | That would also pass over a third mount. If the file were then extended, that one's older stores could land in the hole, with no error. It would trade a refusal for a wrong answer |
| Answer only the truncation that a shorter one has overtaken | The same, since a mount cannot tell which lease is the other truncator's |
| The mount that is held up trades its lease for a new one | It cannot tell whether a write is waiting for the old one too. To find out, it would have to read again all that it has mapped |
| Fail one truncation with EINTR, which Go, Python and SQLite repeat | The repetition stops the write-backs again after about one page, so a large mapping would need thousands |
| Mark a lease with the size to which its mount has truncated the file. A truncation to a larger size need not wait for it, since that kernel discards those bytes itself | This seems exact, and is the one to build. It changes the stored record of a lease, and so needs a feature |

**Test.** `test/mount`: `TwoMachinesShortenAFileAtOnceAndKeepTheirUnsavedStores` is expected to fail.
