# One page that every front-end writes

*2027-01-10. The rate has since been raised by [pipelined updates](pipelined-updates.md#one-hot-page).* The review of 25d8cf4e had 80 clients write one small file: 2,500 times a second through 8 front-ends, and 450 through 80.
With 160 front-ends, while enclosures restarted in turn, one write gave up after 60 s. The aims were half the rate, and no write of 5 s. **Both are missed.**

    SHOAL_TESTS=full go test ./test/crowd -v -run 'AHotFile$' -cycle -enclosures 8 -prices direct -span 1s
    SHOAL_TESTS=full go test ./test/crowd -v -run AHotFileWhile -cycle -frontends 160 -enclosures 4 -restarts 3 -span 1s

## The rate

In virtual time, 80 clients made 6,142 writes a second through 8 front-ends, and 2,080 through 80, which is 34%. The second lost 4.5 races for each write. That run still had small drives: see below.

A contended swap takes two trips and two syncs in series, or 460 µs at those prices. So a page takes at most 2,170 a second, and **the 80 already keep it busy.**
The 8 are quicker only because their clients share swaps. Turns would save messages, and could not raise the rate.

| What could | Why it was not built |
|---|---|
| Swap all three copies at once, in turns that never collide | At best 1.4 times the rate, since each turn must read first. A collision is a fork |
| Begin a swap from a version that only the first member has | An update must start from a complete version: most of [the rules](cells.md) rest on that |
| Pass edits to one front-end | Edits are code, and front-ends do not talk to each other |
| Give the file's ranges leaves of their own, as [busy files](busy-files.md) do for large ones | The likely way. It is the namespace's work |

## The longest write

With the prices of tunnels, 160 front-ends and three restarts of 1.5 s, in one run each:

| | Writes a second | Median, s | Longest, s | Lost races for each | Messages |
|---|---|---|---|---|---|
| As it is | 50 | 2.4 | 9.6 | 41 | 487 |
| [A back-off that follows the length of a try](hot-pages-back-off.patch), also after raced reads, and a reservation's grace that is checked on | 53 | 2.2 | 9.9 | 19 | 332 |

The patch halves the waste and does nothing for the wait, so it was left out. At 50 writes a second, 160 writers wait for 3 s on average, and the lottery makes some wait three times as long. Only a higher rate, or a queue, would end that.

## Wrong guesses

- **That the crowd had livelocked.** The first runs made 10 writes a second, with 10,000 ops for each. They had drives of 1 GiB, and buffers of 32 MiB. Without upkeep those ran out of space, so the 160 sessions were probably searching for segments.
  The review's drives had 2 GiB, so its 60 s may have had the same cause. That was not followed up.
- **That an update which has waited for a second should try more often.** In a crowd all have, so it only ends the back-off. That is 567c5e75, which was taken back.
