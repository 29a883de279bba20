# TAIL2: a slow queue of renames seldom gets to race

**Still open.** It is what is left of [WAKE1](wake1-tickets-against-a-rival-with-none.md). The tester of that fix showed it on real processes. No answer was wrong.

**How it shows.** WAKE1's own case, on a busy machine, made 9, 3, 2 and 19 renames in 20 s. A build from before the tickets made 59 and 77 there.
In simulation the count varies much. With syncs of 120 ms, most runs make 3 to 11 renames in 64 s, and one run of that build made 19.

**Cause,** by reading. A race starts only at a second wave of refusals, and only if the refusal comes in the same period of 8 s as the rename's stamp. It ends with that period.
So the longer the queue takes, the rarer and shorter the races are.

**A fix to try.** A race could last until the end of the next period, or puts could take tickets. Neither has been tried.

**Test.** `internal/fs`: `PutsOfABusyNameDoNotStopASlowQueueOfRenames`, which is marked as expected to fail.
