# OPS13: after a power cut, `declare-lost` said that a dead enclosure still answered

**How it showed.** With no front-end running, and no process of enc0, it said "enc0/drive0 still answers: drain it instead". The review of 7fcd523 found it.

**Cause.** A new observer counted the last heartbeats of dead sessions as votes for 1.5 s, however old they were.

**Fix.** An observer counts only the beats whose own time is within 1.5 s. A first try judged just the first beat that it heard of each session. That failed one run in eight, presumably when another witness had a later one.

**Test.** `TestADeadEnclosureCanBeDeclaredLostAfterAPowerCut` in `test/faults/operator`.

**Cost.** None.
