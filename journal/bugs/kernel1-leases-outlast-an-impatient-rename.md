# KERNEL1: leases kept a slow rename from ever being made

**Found while looking into** a failure of `scripts/audit.sh 91 leases` on four overloaded cores. An NFS client had no answer to its rename of a directory for three minutes, while all other calls were served.
It gave each try 16 s.

**A cause.** The rename must revoke the leases of its directory and of the parent. Where commits are slow, one is leased again while the other is being revoked.
The rest after a revocation doubles, but each try began again at 250 ms. The rest of 30 s followed only a refusal for age, and not a client's hanging up.
That was shown in virtual time, with syncs of 250 ms.

**Fix.** A request that is given up withholds the leases too.

**Test.** `LeasesDoNotKeepAnImpatientClientFromRenamingOnSlowDrives` in `internal/fs`.

**Left.** Such a rename is still slow: up to 4 s with syncs of 60 ms, and 14 s with syncs of 120 ms.

**That was not the audit's failure.** I took it for its cause, and was wrong: with the fix, and on cores that were less busy, that seed failed again for the same client.
The cause was [HANG1](hang1-own-intents-look-like-a-rival.md).
