# Enclosures that stall

*2027-01-10. In force (`cluster/distance.go`, `cluster/slow_latency.go`). It halves the cost of a stutter, and does not end it.*

**The problem.** A page's write waits for all three copies. An enclosure that was stopped for 450 ms in every 500 [tripled a checkpoint's stall](one-copy-lookups.md#what-is-left-writes).
[Busy pages leave a very far enclosure](far-enclosures.md), but a stuttering one seldom counted as that. It answers all its checks as it wakes, so the last of them seem quick. One whose syncs are slow passes them too, since they write nothing.

**The rule.** A session already times one op at a time at each enclosure, writes included. Each 150 ms for which a small one waits, and four times as long as at the median enclosure, is a *stall.*
Two within 2 s make the enclosure very far for 2 s. New pages and buffer segments then keep away from it, and leaves that requests queue for move. It costs no epoch, and the moves have their usual ration.

    SHOAL_TESTS=full go test ./test/crowd -v -run SmallFilesBeside -cycle -frontends 20

There, 500 writers each save eight files in turn, over 24 enclosures. That takes 1.4 s with no fault. These are seconds in virtual time, with another enclosure stuttering in each round.

| | Four rounds | With the stutter begun a second earlier |
|---|---|---|
| As it was | 5.5; 7.0; 4.9; 7.5 | |
| With [pipelined updates](pipelined-updates.md) | 7.0; 5.6; 7.5; 7.1 | 7.0; 7.0; 6.6; 4.7 |
| ...and the session's one suspect is very far ([patch](one-copy-lookups-stalls.patch)) | 5.1; 2.8; 3.3; 3.2 | 2.5; 4.4; 3.8; 2.5 |
| ...or any enclosure, after one wait of 150 ms | 5.5; 3.4; 2.9; 3.7 | 2.8; 3.3; 3.2; 3.0 |
| ...or after two separate waits | 3.9; 3.7; 3.9; 3.6 | 3.3; 4.4; 4.1; 3.3 |
| **...or after two stalls, which one long wait can be** | 6.0; 2.7; 3.6; 3.7 | 3.7; 2.9; 3.9; 3.3 |

The last four are level within the noise. Under full load some enclosure is always a suspect, and single hiccups are common, so the last should move the fewest pages in vain. That was not compared.

## What is left

A name has one place, so an eighth of all creates still meet the enclosure until their lanes have moved, and a move needs two writes there.
With syncs of 300 ms the rounds took 4.4 to 6.1 s. With syncs of 2 s they took 10.4 to 12.2 s, and ended only once the map avoided the enclosure. So a disk that crawls is for [the judge](slow-enclosures.md).

| Not built | Why |
|---|---|
| Ack with two copies | It would not outlive two drives |
| Put the third copy elsewhere, and say so in the other two | If those two are lost, the slow member's old version looks current, and nothing leads to the stand-in. It would have to be in the map, which is what avoiding does |
