# EXPORT8: behind a balancer, `O_TRUNC` was skipped, and the old tail stayed

Found by the review of 613619b0, with no fault. Two machines with Linux 6.1 and one host name mounted through HAProxy with `nconnect=3`. One saved `AAAAAAAA`, and then the other `bb`. The file held `bbAAAAAA`.

**Cause.** [The refusal that makes an older Linux truncate](user6-create-skips-truncation.md) is given once to each client, which was named by the balancer's address and the host name.
Only a LOOKUP on the same front-end ended it. So the second machine's CREATE passed for the first one's second try.

**Fix.** The name includes the address in the PROXY header, once the feature `distinct-nfs-clients` is on. And a client's truncation of the file ends its warning, on any front-end.
Another client's does not, or a newer Linux could be refused twice for one `open`.

**Price.** Behind a balancer, one more read for each truncation by Linux, and one more record for each warning. **Test.** `TestMachinesOfOneNameAreEachToldOfAFileBehindABalancer` in `internal/nfs`.

**Left.** Machines that share a host name and a NAT can still be confused, if the second opens the file before the first has truncated it, or if the first opened it without `O_TRUNC`.

**Marked test of what is left.** `TestMachinesOfOneNameAreEachToldOfAFileBehindANAT` in `internal/nfs`.
