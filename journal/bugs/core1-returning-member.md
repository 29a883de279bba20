# CORE1: a member that returned during a drain lacked an acked update, or undid one

**How it showed.** An enclosure was silent for two seconds during a drain, with an update in flight. Its member came back, and counted as Full without the update.
When the two other drives were lost, the old page was served. More rarely, the member brought back a rival that replaced the acked update. The review of 7fcd523 found it.

**Cause.** A group of four drops a silent member and gets no blank heir. The other three could then agree on a version that it never took, which was acked without being written again.
So it kept its old mark, by which the catch-up passed over it, and its old configuration, which the rival could outrank.

**Fix.** While a member that has left may return, a version of an earlier configuration is reissued before it is returned (`trustworthy`, in `cell/mend.go`).

**Tests.** `internal/cell`: `AMemberThatReturnsHasEveryAckedUpdate` and `AMemberThatReturnsUndoesNoAckedUpdate`. With the rule removed by `go test -overlay`,
the model check finds the first form in `map/quiet:u:D@2.,N,O@1,I@.,F@.,E@0.,E@0.:0:8`, under either policy. With the rule it finds nothing there.

**Cost.** In such a group, the first read of each page writes it once. Not measured. No change of format.
