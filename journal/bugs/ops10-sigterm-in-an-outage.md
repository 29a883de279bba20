# OPS10: a front-end did not stop on SIGTERM while the enclosures were away

**How it showed.** With two enclosures frozen under load, a front-end still ran 45 s after SIGTERM. The review of 7fcd523 found it.

**Cause.** After ten seconds of draining, the front-end cancels its requests and waits for them. An update whose outcome is in doubt
outlasts its context, and waits for the enclosures.

**Fix.** A second after that, the session is abandoned, which ends every wait in it. Those requests get no answer, as if the front-end had been killed.
The timer belongs to the session and not to the draining, so it also covers upkeep and a front-end that is out of service.

**Test.** `TestAFrontendStopsWhileTheEnclosuresAreAway` in `test/faults/operator`.

**Cost.** Such a front-end does not leave the map. The others evict it.
