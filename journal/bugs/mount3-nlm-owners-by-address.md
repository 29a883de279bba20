# MOUNT3: two processes of one Linux client held the same exclusive lock

**How it showed.** With Linux 6.1 and mounts of two addresses, both processes were granted the lock, and either's unlock released the other's. Found by the review of 7fcd523.

**Cause.** An owner was the client's address, its host name and the svid. Linux counts svids from 0 for each server address, and its kernel sees no conflict between the two mounts' inodes.

**Fix.** `lock.Manager.OwnerAt` puts a checksum of the address that was called in the upper half of the owner's number. That waits for the feature `nlm-owners-by-address`, since an earlier build would miss such a lock at its UNLOCK.
An owner that holds a lock under the old number keeps that number for the file until it has released it. Behind a balancer one mount arrives at many addresses, and nothing in a call tells that from two mounts. So `--behind-balancer` keeps the old numbers.

**Test.** `internal/nfs`: `LocksOnMountsOfTwoAddressesExcludeEachOther`, `BehindABalancerALockIsReleasedThroughAnyAddress` and `ALockFromBeforeAnUpgradeCanBeReleased`. The case above was run again with Linux's client.

**Cost.** A feature flag, and one more read of metadata for each NLM call, whose time was not measured. Those who lock through a balancer must give the new flag.
