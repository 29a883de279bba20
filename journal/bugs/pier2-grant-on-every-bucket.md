# PIER2: `key grant KEY '*=none'` succeeded, and left the key's rights

Found on real processes by a tester of the operator's tools.

**How it showed.** `shoal key grant anonymous '*=none'` printed nothing and exited with 0, and a public bucket stayed public.

**Cause.** Grants add up. [RUN17](run17-rights-that-stay.md)'s check compared a bucket's grant with the one on `*`, but not the one on `*` with the buckets'.

**Fix.** The command sets the grant, and then fails with the buckets in which the key still has more.

**Test.** `cmd/shoal`: `AGrantOnEveryBucketFailsIfItLeavesWiderRightsInOne`.

**Cost.** A script that means to give `*=read` beside a wider grant must give that one first.
