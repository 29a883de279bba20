# RUN11: two front-ends' clocks differed by over 100 ms, and a held PUT overwrote one that was sent 135 ms later

**How it showed.** Two of four enclosures had clocks 90 ms ahead, and two front-ends joined over links that queued in opposite directions. One was stopped with a PUT, and woke to overwrite a newer one, 2 times of 3.
Found by the second tester of the operator's tools, on real processes.

**Cause.** Each front-end follows the median of the clocks that it can read, and may misread that by 50 ms. So two can differ by 300 ms before status says anything, where [KNOWN1](known1-grace-of-a-held-request.md) allowed for 100.

**Fix.** A request that was held through a stop of 250 ms is refused for any stamp from 300 ms before its cutoff on. So no error of the clocks that status tolerates lets it through.
For a briefer stop, or a cut, KNOWN1's bound now says 300 ms. Those cannot be told from a slow drive, and a client's own last change would refuse its next.

**Test.** `internal/fs`: `AStoppedFrontendOverwritesNothingThoughTheClocksDiffer`.

**Cost.** After such a stop, a request that followed closely on a change to the same thing is sent again. Not measured.
