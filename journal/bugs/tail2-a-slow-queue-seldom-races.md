# TAIL2: a slow queue of renames seldom gets to race

It was left by the fix for [WAKE1](wake1-tickets-against-a-rival-with-none.md). The tester of that fix showed it on real processes. No answer was wrong.

**How it shows.** WAKE1's own case, on a busy machine, made 9, 3, 2 and 19 renames in 20 s. A build from before the tickets made 59 and 77 there.
In simulation the count varies much. With syncs of 120 ms, most runs make 3 to 11 renames in 64 s, and one run of that build made 19.

**Cause,** by reading. A race starts only at a second wave of refusals, and only if the refusal comes in the same period of 8 s as the rename's stamp. It ends with that period.
So the longer the queue takes, the rarer and shorter the races are.

**Fix.** A rename that is refused for a put starts a race at once, which lasts until the end of the next period. An entry shows that a put made it, so sessions cannot keep each other racing by this rule.
With syncs of 120 ms, 48 simulated runs then made 14 to 29 renames. Without any tickets they made 9 to 30, and before the fix 3 to 6. To wait for a second put was tried first, and made only 8 to 12. Real processes were not run again.

**Test.** `internal/fs`: `PutsOfABusyNameDoNotStopASlowQueueOfRenames`. It needs `-slow-queue`, since the count depends on the scheduler: one run of 60 with the fix made only 2.

**Cost.** One put among a queue of overdue renames makes them race, unfairly, for 8 to 16 s. No format changes.

**What is left.** An entry does not show a conditional put, or a rename by an earlier build. Against those the old rule holds, which is part of WAKE1.
