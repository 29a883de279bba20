# PULSE3: one slow server in each enclosure kept front-ends out of service

**How it showed.** The second tester of the core delayed the answers of each enclosure's first server by 120 ms. Three front-ends of three did not serve, since too few enclosures answered promptly enough to tell the time.

**Cause.** A link sent its probes, and all its small requests, through one server that it had picked at random. It left that only if it fell silent for 400 ms, and the clock needs a round trip of under 100 ms.

**Fix.** A probe that takes over 25 ms sets off a race. If the other server answers two pings in a row, well before this one answers one, the link turns to it (`fabric/tcp/favourite.go`).

**Test.** `internal/fabric/tcp`: `ProbesLeaveAServerThatIsSlowButAnswers`.

**Cost.** Three pings a second on a link whose probes are slow. A link does not turn back once its first server is quick again, so small requests may stay unevenly spread until front-ends restart.

## A false CLOCK_SKEW

`shoal status` probes each enclosure once, and took the reading to be from the middle of the round trip. An answer that was over 200 ms late thus passed for a clock that was off.
Status now counts only the difference that the round trips cannot explain. `internal/cluster`: `ASlowAnswerIsNotTakenForAClockThatIsOff`. A skew of less than half a slow round trip goes unreported.
