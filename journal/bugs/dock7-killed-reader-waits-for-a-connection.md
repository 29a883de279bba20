# DOCK7: a killed reader waited for a connection to a frozen front-end

**How it showed.** With every front-end frozen, readers that got SIGKILL sometimes took 9 s to end, and otherwise 0.6 s. Found by the tester of the fixes to the native mount, with `O_DIRECT`.

**Cause.** A call that moved to the last front-end could need a new connection. That is probed before it is used, and the wait for it took no notice of the caller's death. It ended only when the link was given up, after 10 s.
A dump of the mount's goroutines showed the calls in `channel.enter`.

**Fix.** A call that changes nothing stops waiting when its caller is killed. The attempt to connect goes on for the others.

**Test.** `internal/mount/pool`: `AReadThatIsGivenUpDoesNotWaitForItsConnection`.

**Cost.** A goroutine for each call that finds no connection ready.
