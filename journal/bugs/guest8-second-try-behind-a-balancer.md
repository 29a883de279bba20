# GUEST8: behind the shipped HAProxy, Linux 6.12 with `nconnect` could not open existing files with `O_CREAT`

Found by a tester of the clients. The fix for [USER6](user6-create-skips-truncation.md) had caused it.

**How it showed.** 38 of 40 such opens got `ESTALE`, as from `>>log`, `touch` or `flock`.

**Cause.** That fix refuses such a CREATE once. Linux tries once more, on its next connection, and so through another front-end. The refusal was stored only with `--behind-balancer`, which the documents asked for only with locks.

**Fix.** It is stored too if the connection began with a PROXY header, as the shipped file's do (`nfs/existing.go`). Nothing on the wire shows a balancer that sends none, so the documents now ask for the flag with any such.

**Test.** `internal/nfs`: `LinuxIsToldOnlyOnceBehindABalancerThatSendsAProxyHeader`.

**Cost.** A write or two for such an open behind the shipped HAProxy, as with the flag.
