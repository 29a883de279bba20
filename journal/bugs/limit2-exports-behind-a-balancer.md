# LIMIT2: behind the shipped balancer, exports' rules by network were void

Found by the review of 613619b0, by reading. The manual said to export to the balancer's address with `--any-port`, and the shipped file checks nothing. Anybody who reached it could claim any user.

**Cause.** Exports judged only the address of the socket, since anybody can send a PROXY header.

**Fix.** `--trust-balancer` names the balancers whose headers are believed. Exports, the log of changes and `shoal top` then go by the client's own address and port.
The owners of locks and the ids of calls do not depend on the flag, so front-ends agree on them while it is being given to one after another.

**Price.** One setting. **Test.** `TestExportsJudgeTheClientsThatATrustedBalancerNames` in `internal/nfs`.

**Left.** An operator who goes on exporting to the balancer's address, without the flag, is as open as before.
