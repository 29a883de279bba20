# RESEND1: a client other than Linux's can have its call take effect twice after a long cut

This is what [the fixes of LIMIT3](limit3-resend-after-a-long-cut.md) have left. It is open, and `TestAnotherClientsCallTakesEffectOnceHoweverLongItWasCutOff` in `test/stale` is marked.

**Cause.** When a connection ends, its last answers are kept only if its client seems to be Linux. Any other's receipts last two minutes, unless its front-end has died.

**Why they are not kept for all.** It would now be cheap enough. But a call is known only by its sender, its xid and its arguments, and only Linux is known to begin its xids at random.
A script whose library begins at the same xid in each run would have its `rm lock` or `mkdir lock` acked and not done, for a day in place of two minutes (EXPORT2). That swaps a rare loss for a common one.
It would also add a read to the first change of every such connection. Once every client's handles carry a tag of their own, the first reason goes. This was reasoned, and not tried.

**Also left, for Linux.**

- Its front-end has died, and metadata is over 80% full. The sweep then keeps no receipt for over two minutes. Beyond 90%, a front-end that lives stores no answers, and only remembers them.
- It is made to reconnect, and [a proxy hangs up in its place](wire5-hang-up-of-a-proxy-believed.md).
- It is away for over a day.
