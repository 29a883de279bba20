# TREE4: a project that was empty got EDQUOT

Found by the tester of the fix.

**How it showed.** Sparse files of 4 GiB were made and deleted in turn, under a quota of 10 GiB. The third was refused.

**Cause.** [FS10's fix](fs10-sparse-files-and-quotas.md) counted all such growth within 2 s against the quota itself.

**Fix.** The bound is only there against overflow, so it is now at least 1 PiB. It cost nothing.

**Test.** `TestSparseFilesThatComeAndGoDoNotUseUpAQuota`, in `test/projects`.
