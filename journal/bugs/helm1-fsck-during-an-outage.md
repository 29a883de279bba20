# HELM1: fsck called sound files damaged after a short outage

**How it showed.** A tester of the operator's tools dropped the packets of `shoal fsck` for 3 s while it read the data, or restarted the enclosures. It said `damaged`, and told the operator to restore 70 sound files.

**Cause.** The check read each strip once. Pieces whose drives had failed to answer were `unavailable`, which was rated as damage.

**Fix.** A segment is read again each second, up to 30 times, while a drive fails that the map has as up. If one segment has waited in vain, the others do not wait.
What is still out of reach then, or is on drives that the map knows to be silent, gets the new verdict `unavailable`, which asks for no restore.

**Test.** `internal/fsck`: `DataThatIsOutOfReachIsNotCalledDamaged`.

**Cost.** A check can take half a minute longer for each outage. Programs that read `--json` meet a fourth verdict. The exit status is 1 for it, as before.
