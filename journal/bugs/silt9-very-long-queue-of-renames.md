# SILT9: a queue of renames that takes over 30 s starves some of them

Suspected by the tester of the fix for PULSE5. It is open, and a marked test shows it in virtual time.

**How it shows.** 128 clients rename onto one name for four minutes, on drives that take 60 ms to sync. 480 renames are made and 580 are told to try again, each after waiting for over 30 s. Some client never gets through.

**Cause.** No stamp that is written is [older than 30 s](tardy1-long-copy-undoes-slow-put.md). So a winner that has waited longer refuses all those behind it that have too, and they go to the back of the queue.

**What is left to try.** The queue must be in the order of the stamps, so a repetition cannot be given its old place. New renames would have to be turned away while the queue is long, and repetitions let in.
That was not built. The last such rule caused [TAIL2](tail2-a-slow-queue-seldom-races.md), and a longer limit would bring lost data back.
