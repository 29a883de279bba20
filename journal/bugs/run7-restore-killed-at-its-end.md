# RUN7: a restore that was killed in its last step was undone by running it again

Found by the second tester of the operator's tools.

**Cause.** The command dropped [its plan](fs4-restore-run-again.md), and then printed its outcome. If it died in between, the next run chose afresh, and swapped the replaced files back.

**Fix.** It prints first. A failure to drop the plan is no longer an error that asks for another run.

**Test.** `test/projects`: `ARestoreThatIsKilledBeforeItsReportIsNotUndoneByAnother`.

**Cost.** None.
