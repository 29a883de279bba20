# CREW6: two commands dropped a key's grants in silence

**How it showed.** After a change of the cluster's key, `shoal key grant anonymous a=read` succeeded, and took away that key's other grants. It was a lead of the review of 7fcd523, which the third tester of the operator's tools repeated.
That tester also read that `key create --grant a=read --grant a=write` keeps only the last. Neither gave anybody more rights.

**Cause.** A record whose secret cannot be unsealed was taken for no record. A repeated bucket overwrote its entry in a map.

**Fix.** Both are refused, and say what to do. To keep the old grants would have made buckets public again as a side effect.

**Tests.** `internal/access`: `AGrantAfterAChangeOfTheClustersKeyDropsNoOther`. `cmd/shoal`: `KeysGoByNameAndTheClustersKeyCanBeChanged`.

**Cost.** None.
