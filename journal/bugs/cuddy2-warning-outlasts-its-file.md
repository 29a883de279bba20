# CUDDY2: over Linux before 6.10, a CREATE could pass for the second try of an earlier one

Found by the tester of the clients, by reading. It was left over from [USER6](user6-create-skips-truncation.md).

**How it showed.** Linux's CREATE of another client's file is refused once, so that it looks the name up. If that file was removed just then, the front-end went on remembering the refusal for a minute.
It let the next such CREATE of that name through, and `O_TRUNC` would leave the tail of the other's bytes. That was shown with Linux's calls, and not with a real kernel.

**Cause.** Only a LOOKUP that found the name made the front-end forget. Behind a balancer there was no bug, since the stored refusal is for one meaning of the name.

**Fix** (`nfs/names.go`). A LOOKUP that finds it absent does so too.

**Test.** `internal/nfs`: `LinuxIsToldAgainAfterItsSecondTryHasFoundNoFile`.

**Cost.** If the file is removed and then made again, with bytes, all within one `open`, that can now get ESTALE in place of the wrong contents.
