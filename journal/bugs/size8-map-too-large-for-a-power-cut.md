# SIZE8: `format` and `grow` accepted a cluster whose map could not record a power cut

**How it showed.** At 2,400 drives the first map had 730 KB, and the one after a power cut 1,130 KB, which is over the limit of 1 MiB. No drive would ever have served again. The review of 7fcd523 found it.

**Cause.** Only the map at hand was checked against the limit.

**Fix.** Both refuse to go beyond 1,536 drives, retired ones included.

**Test.** `TestAMapThatFormatAcceptsCanRecordAPowerCut` in `internal/cluster`.

**Cost.** The largest cluster is smaller than the documents had said. The plan has 528 drives.
