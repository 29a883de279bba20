# GUEST5: a client with a firewall was not told that its front-end's address had moved

**How it showed.** Clients with the usual stateful firewall waited for answers from a floating address, and its holder was frozen. Most of their connections waited for their own time-outs, and not 2 s.
It was a lead of the review of 7fcd523, which the third tester of the clients repeated.

**Cause.** The heir [prompts each client](../design/floating-addresses.md) with a bare ACK, whose numbers are outside the window. Linux's connection tracking calls that invalid, and the firewall drops it.

**Fix.** The heir also sends a SYN-ACK, which connection tracking lets through. The client answers it as it would the ACK, and gets a reset that fits. A living connection only answers, as RFC 5961 has it.

**Test.** `test/lan`, with `-long`: `AClientBehindAFirewallLeavesAFrozenHolder`. Without the fix four of its eight connections waited their whole 20 s. With it none waited 2 s, in two runs. Only Linux's firewall was tried.

**Cost.** Twice as many prompts.
