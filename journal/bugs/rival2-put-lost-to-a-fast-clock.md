# RIVAL2: an acked PUT was lost if the front-end of the one before it had a fast clock

It came with the second fix of [RIVAL1](rival1-put-overtaken-by-one-put.md), and was in no release. It was found by somebody who had not written that fix. It is fixed.

**How it showed.** B's clock is 10 ms ahead, and A cannot know it. A PUT through B is acked. Its client then puts the key through A, and is acked again, but the key keeps the first bytes.
That breaks promises 1 and 2. `internal/fs`: `APutThatFollowsAnotherNeverGivesWayToAFrontendThatIsAhead` lost 24 of 24 PUTs, with B 10, 40 and 90 ms ahead.

**Cause.** A acked a PUT without writing it if a *ceiling* on the rival's clock showed that the PUT had come first. The ceiling was made from what A had heard from the enclosures in 19 s.
But A hears nothing of B. B is ahead if it alone has seen the enclosures' clocks go forward and back. By reading, it is also ahead until its next probes if a time service has slewed its own machine's clock.
Both are within the 100 ms that the manual allows. RIVAL1's entry named the first as an assumption, and missed the second.

**The attack.** One PUT followed another's ack, through two front-ends, on 3, 4, 5 and 8 enclosures. Each cell is of 800 tries, less those at which a front-end rightly did not serve.

| The enclosures' clocks | Within 100 ms: lost, refused | Within 1 s: lost, refused |
|---|---|---|
| stay apart | 0, 0 | 0, 0 |
| are set, one at a time | 0, 21 | 0, 100 |
| all go forward and back, and only B sees it | **690**, 0 | 0, 793 |

In the last cell the wait for a rival ends before the entry's date has come. Front-ends that were cut off from some enclosures stopped serving, so those runs showed nothing.

**Fix.** The ceiling is gone, and with it the wait before a PUT's commit. A PUT gives way only to a rival that it has itself seen replace the key. A wrong clock can again only get a request refused.
The feature `ordered-puts` keeps its place in the list, and changes nothing.

**No better ceiling exists.** In one run, A holds a PUT for 10 ms, while a later one ends at B. In another, B is 10 ms ahead, the same PUT follows that one's ack, and A holds it just as long.
A reads the same bytes at the same times in both. It may not write in the first, nor give way in the second. Only a refusal is right in both, so RIVAL1 is open again.

**A wrong guess.** The first test for this passed on the faulty code. Its PUT arrived in the very instant of the clock's correction, and so was dated by the old offset.
