# OAR1: the shipped balancer holds a pipelined PUT, which then overwrites newer data

**Still open,** as a case of [EDGE1](edge1-balancer-keeps-lost-clients.md). The tester of the fix for [PUNT2](punt2-loss-between-window-probes.md) showed it on real processes. The build before that fix has it too.

**How it shows.** With no fault, a client leaves the reply to a GET of 1 MB unread, and sends a PUT behind it. Another client's PUT is acked. When the first reads on, 8 s later, its PUT overwrites the newer one.
That was so in 8 cases of 8. It was so in none without the balancer, with a short reply, or if the client closed its connection. With a reply of 12 MB, PUNT2's fix cures it.

**Cause,** which is inferred. HAProxy passes a request on only once the reply before it is out. The front-end has sent all of that reply, so it sees no closed window, and the PUT looks new.

**No fix has been tried.** One to try: have HAProxy close a client's connection after a large reply, or after a short time without progress.

**Test.** It has none of its own. EDGE1's marked test shows another case.
