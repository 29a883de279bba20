# ORDER3: a front-end that was paused while it joined could not put requests in order

Found by a review of [the end of the grace](known1-grace-of-a-held-request.md).

**How it showed.** A request's margin is the doubt about its front-end's clock. A pause of 60 ms during a join left a doubt of 30 ms, until the next probes. Those can be seconds away.
A held request could meanwhile replace a change that came up to twice that much later.

**Cause.** A session began with one answer from each enclosure. Later a pause does no harm, since a slow answer does not replace a more exact one.

**Fix.** Before it serves, a front-end asks again while its doubt is over 1 ms, up to four times. `internal/cluster`: `APauseDuringAJoinLeavesNoDoubtAboutTheTime`.

**Measured** before the fix, on three front-ends with a load average of 100 on 32 cores: the doubt was 0.6 to 2.7 ms just after the join. From 2 s on it was under 0.4 ms, though one was frozen again and again.

**Price.** Up to four round trips in a join.

**What is left.** A front-end whose every answer is slow keeps a doubt of up to 50 ms, beyond which it stops serving. Its margin applied to two requests that both reach it, too, which was [ORDER4](order4-doubt-between-own-requests.md).
