# CORE6: a front-end that slept through a backward step of the clocks overwrote newer data

**How it showed.** The enclosures' clocks were set back by a second while a front-end was frozen. It woke, and carried out a held WRITE over a newer one. The review of 7fcd523 found it in simulation.

**Cause.** It dated the request by its old offset, so the newer stamp seemed older.

**Fix.** An old request that replaces something stamped commits only once most enclosures have been asked the time since it grew old. A [leap](known3-paused-machine.md) then refuses it.

**Test.** `internal/fs`: `AFrontendThatSleptWhileTheClocksWentBackOverwritesNothing`.

**Cost.** Such a request may take a shared round of probes, and one more attempt. Not measured.
