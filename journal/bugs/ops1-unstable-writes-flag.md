# OPS1: with `--unstable-writes`, Linux's `close` returned 0 for bytes that the cluster did not have

**How it showed.** Linux's client wrote 128 MiB while its front-end was killed and restarted, and `close` returned 0. The client then lost its power, and 6 to 12 MiB of the file were gone. Found by the review of 7fcd523.

**Cause.** The flag let a front-end answer any client's WRITE from memory. When the verifier changes, Linux only marks the pages dirty again, and `close` does not go round a second time. No server can mend that.

**Fix.** The flag and its option are gone. A front-end that is given it refuses to start, says why, and names `shoal mount`, which resends before `close` returns and so keeps [its unstable writes](../design/unstable-writes.md).

**Test.** `cmd/shoal`: `AFrontendRefusesUnstableWritesForAll`. `internal/nfs`: `OnlyAClientThatResendsGetsUnstableWrites` was there already.

**Cost.** Those who used the flag must take it out, and their Linux clients write at the speed of durable writes. One writer was 1.7 times as fast with unstable ones ([performance](../runs/one-machine.md)); that was not measured again.
