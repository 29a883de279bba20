# Charging for work in virtual time

*2027-01-05. In force.* The simulated fabric can charge time for messages, bytes and syncs, so that a busy simulated machine slows down as a real one does.
The tests of crowds turn that on, and the tests that look for wrong answers leave it off, because they must repeat exactly.

Commits: the prices are in 6c8090a. The simulated fabric without them is 6168e3c.

**The problem.** In virtual time an Op cost its round trip and nothing else, however many others were under way. So a
cure for queues of [claims](claims.md) looked twice as quick in simulation, and on real machines the queues remained. There the cores
and the network run out, and every lost race makes each later round trip longer.

**Options.**

- *A separate model of the protocols* runs in seconds, and can try designs that do not exist yet. But it checks no code,
  and falls out of date.
- *Real processes* are the truth, but 80 front-ends need 32 cores, and 320 do not fit on one machine.
- *Prices in the simulated fabric* run the real code at any size. A host has four cores and an enclosure eight. A message costs
  both ends some time for itself, for each Op and for each KiB. Ops that wait for a core share a message, and connections are paced as in package `tcp`.
  A write waits for its drive's next sync. This is what we built.

**How near it comes.** `sim.Tunnelled` stands for the 80 front-ends and 24 enclosures of [the large runs](../runs/144-machines.md). Its prices
were chosen for a model of those machines, and were not fitted again. These are single runs, made during the work that was combined into 6c8090a, of
`go test ./test/crowd -v -run NAME -turns N`:

| | The machines | Simulated | NAME, N |
|---|---|---|---|
| Creates/s in one directory | 17,300 | 20,400 | CreatesInANew, 70 |
| Lost races for each create | 0.75 | 0.57 | |
| KB on the fabric for each create | 42 | 35 | |
| Creates/s in a directory each | 65,400 | 50,600 | Each, 70 |
| Small files/s in one directory | 8,500 | 7,000 | SmallFiles, 25 |
| With `-frontends 20`: one directory | 21,100 | 8,600 | CreatesInANew, 150 |
| With `-frontends 20`: a directory each | 37,700 | 14,700 | Each, 150 |

At full size it is within a quarter. Without prices (`-prices none -round-trip 2ms`), the first row is 39,800.
At 20 front-ends it is 2.5 times too slow, and we have not found out why. Those machines
were quicker and less crowded, which explains a part. So compare designs at one size, and do not trust the simulation to say how a figure changes with size.

**What it leaves out.** Only the fabric and a flat price for each request are charged, so parity, hashing and searching a page
are free. Small messages never wait behind large ones. A read sees a write before that is synced. The storms are timed until their slowest
writer ends, where the machines ran for a fixed time.

**Its cost.** The simulation delivers one message at a time, so a run takes about 30 µs of real time for each Op, on one core. Eight
creates from each of 2,000 writers take 20 to 35 s at 80 front-ends, also with `-drives 24`, and nearly 5 minutes with `-frontends 320`.
