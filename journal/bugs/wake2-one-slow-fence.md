# WAKE2: after one stall, every refusal for lack of metadata space took 10 s

**How it showed.** With metadata full, a stall of 1.3 s met a fence. That front-end then took 10 s for each `ENOSPC`, for as long as another kept refusing in the same leaf. Found by the tester of the fix for KNOWN9, on real processes.

**Cause.** A refusal waits eight times as long as its session's last fence took, and any other fence in that time will do. So the session never fenced again, and never corrected its figure.

**Fix.** It looks at the leaf while it waits, at doubling intervals, and stops at the first other fence.

**Test.** `internal/fs`: `OneSlowFenceDoesNotDelayEveryLaterRefusal`. A rerun of the tester's case showed no delay, but proves little: room came free during it, and the refusals ended.

**Cost.** Up to ten reads for a refusal's wait, in place of one. If nobody else fences, the first refusals after such a stall still wait up to 10 s.
