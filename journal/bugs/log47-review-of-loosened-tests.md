# LOG47, LOG48 and LOG51 to LOG55: tests that were loosened

The review of 613619b0 listed these. Somebody who had not changed them then read the commits. Nothing was run, and no test was changed.

| ID | The change | Verdict |
|---|---|---|
| LOG47 | The pairs of `test/stale` get exact dates, and come from an unprivileged port | **Not restored.** A date in doubt, and a refusal by a close, are left to single tests such as `TestAKernelIsMadeToReconnectForAnOvertakenCall` |
| LOG48 | The oracle lets a held PUT make a directory again that the DELETE of another key has pruned | The old oracle was wrong. No request is about that directory, and the PUT's key is one that nobody has changed since. dd1b32ab narrowed the exception to that outcome |
| LOG51 | A test of pruning accepts a refusal, and another has its requests 1 ms apart | The second was wrong, since two clocks can put one instant in either order. The first follows a real refusal, which is listed as ORDER2 and has a marked test |
| LOG52 | A rival in a full cluster may be told to try again | It follows a deliberate change: a refusal that cannot leave its trace must not be final. What the test asserts of the put itself is unchanged |
| LOG53 | A mount behind a slow link may time out, and a descriptor that has lost `O_DIRECT` may be refused a read | Both accept a real refusal, in place of a hang and of wrong bytes. The first is listed as FUSE4. The second test still checks the bytes, through a mapping |
| LOG54 | A test of cost compares the best samples of one case, and a PUT's limits rose | No fault test. That case has two equally likely counts, so its median was a toss-up. The further trip is the price of the queue of renames |
| LOG55 | The rig excuses closes after a time-out, and a removal may take seven or eight tries | **Not reviewed, and not restored** |
