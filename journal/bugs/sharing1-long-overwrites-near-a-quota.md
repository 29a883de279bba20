# SHARING1, SHARING2: long overwrites near a quota

**Found by** a review of [the count of open PUTs](hoard4-puts-that-have-not-ended.md), on real processes. Release 25d8cf4e has neither, since it counts no open PUT.

A project had a quota of 100 MiB and one object of 60 MiB. A PUT that would replace it had sent 50 MiB.

| What came next | What happened | |
|---|---|---|
| Another client wrote one byte | `403 QuotaExceeded`, until 2.7 s after the PUT had ended | SHARING1, open |
| The connection broke, and the client tried again | The same, for 3.6 s. No SDK retries a 403 | SHARING2, fixed |
| The front-end was killed, and the client tried another | The same, for 12.6 s. The draft's bytes then stopped counting | SHARING2, fixed |

**Cause.** The ledger cannot tell a draft's bytes from a file's.

| Option | Verdict |
|---|---|
| **Judge a retry as if the project had its length less** | Chosen for SHARING2. A client that only claims to retry gains at most one more object |
| Let every retry begin below twice the quota | Not built. A 403 that comes before the body can break the connection, and the SDK then retries. So honest clients might double their quota |
| Count a draft only beyond the object that it will replace | Not built. Many PUTs to one key would each get that allowance, which is HOARD4 again |
| Count drafts apart, and refuse writers only for named bytes, or at twice the quota | It would end SHARING1. It needs a new field in the tallies, and so a feature |

**What is left.** A retry is still refused if others' open PUTs have filled the project, if its client does not number its attempts, or if it is so short and quick that it never has a draft: under 32 MiB and 5 s.

**Tests.** `TestARetryIsNotRefusedForTheBodyOfItsFirstAttempt`, and the marked `TestALongOverwriteLeavesRoomForOtherWriters`.
