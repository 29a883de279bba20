# SIZE6: every session began the sweep at the first page, so the last might never be swept

**How it showed.** The review of 7fcd523 ran sessions that were shorter than a pass, as nightly restarts would be at the planned size. Most expired files stayed in the trash, and their pages were never scrubbed.

**Cause.** The sweep keeps no place.

**Fix.** Each pass begins at a tract that is drawn at random, as the scrub of data does.

**Test.** `TestShortSessionsSweepEveryPage`, in `test/fullsize`.

**Cost.** The time between two visits to a page is now anything up to two passes, where it was one. On average it is the same.
