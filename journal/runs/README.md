# Runs

Measurements and audits, each of the build that it names. [Performance](../../docs/performance.md) has the current figures.

| Run | |
|---|---|
| [baseline](baseline.md) | The first figures |
| [scale](scale.md) | What happens as the cluster and its namespace grow |
| [crowd-on-machines](crowd-on-machines.md) | 80 front-ends on 32 machines, and keeping a crowd from flooding the network |
| [faults](faults.md) | The promises checked from outside, the bugs found, and a review of the tests that were changed |
| [unsteady-tests](unsteady-tests.md) | Tests that failed now and then, and why |
| [final-audit](final-audit.md) | The promises checked again, after the last fixes |
| [price-of-the-fixes](price-of-the-fixes.md) | The stall, creates and small writes, timed before and after the fixes since 7fcd523 |
| [price-of-ending-the-losses](price-of-ending-the-losses.md) | The same for the fixes since b52cb85, together and one by one, and two refusals with no fault |
| [audit-of-the-fixes](audit-of-the-fixes.md) | An outside audit of 7fcd523 and of the fixes since, and the tests that those fixes changed |
| [twenty-million-files](twenty-million-files.md) | Lookups, listings, memory and metadata for each file, in a large namespace and a small one |
| [ceph-s3-tests](ceph-s3-tests.md) | An outside suite for S3, and the reason for each of its failures |
| [one-machine](one-machine.md) | Three front-ends beside Ceph and MooseFS; scaling to eight; the cost of a byte |
| [eighty-front-ends](eighty-front-ends.md) | 80 front-ends over 24 enclosures against four, on one machine and on 32 |
| [144-machines](144-machines.md) | Throughput, faults and power cuts on separate machines |
| [trials-of-the-namespace-fixes](trials-of-the-namespace-fixes.md) | The upgrade from b52cb85, the places where the fixes since then meet, and real S3 clients |
| [trials-of-the-mount](trials-of-the-mount.md) | Real programs, two mounts and faults on the redesigned native mount, on Linux 6.18 and 6.1 |
| [packages](packages.md) | The packages under systemd, the mount as a user other than root, and arm64 under emulation |
| [review-of-the-proofs](review-of-the-proofs.md) | A second model's verdicts on what no server can promise, and on the tests that changed since b52cb85 |
| [review-of-the-limits](review-of-the-limits.md) | Which of the cases that no server can promise a refusal would end |
| [review-of-the-documents](review-of-the-documents.md) | What became of the promises that the documents had weakened, and of seven contradictions |
| [trials-of-copied-drives](trials-of-copied-drives.md) | Copied, restored and emptied drives on real processes, and two bugs in adoption |
| [small-requests](small-requests.md) | PUTs without claims, busy files and shared back-references, at 80 over 24 |
| [main-job-after-the-speed-work](main-job-after-the-speed-work.md) | S3's stall is mended, NFS's is probably worse, and healthy enclosures get avoided |
| [speed-work-on-machines](speed-work-on-machines.md) | On separate machines the first judge of slow enclosures stopped the main job, and the cleaner copies a quarter of what is written |
| [where-the-stall-goes](where-the-stall-goes.md) | A profile of the checkpoint, its messages by kind, and fewer probes |
| [at-size](at-size.md) | The final build beside b52cb85 on 40 machines: checkpoints, growth from 20 front-ends to 80, and power cuts. The ceilings of one node |
| [peers](peers.md) | Beside Ceph and SeaweedFS, over S3 and through their mounts, and what each syncs before an ack |
| [test-tiers](test-tiers.md) | The time of the quick tier, and what has become of each test of b52cb85 |
| [three-builds](three-builds.md) | The first version, b52cb85 and the final code take turns on the main job, over NFS, S3 and 64 mounts |
| [audit-of-the-features](audit-of-the-features.md) | Snapshots, clones, leases, limits, grants and the older promises, checked under faults at 0ddf10a4 |
| [testers-of-the-fixes-of-613619b0](testers-of-the-fixes-of-613619b0.md) | What six testers found in 613619b0 and in its fixes, what they did not try, and their leads |
| [price-of-the-fixes-of-613619b0](price-of-the-fixes-of-613619b0.md) | 613619b0 and its fixes take turns on the main job at 80 front-ends |
| [last-testers-and-audit](last-testers-and-audit.md) | Six more testers' finds and leads, and every run of the audit after the last fix |
| [where-the-time-goes-at-25d8cf4e](where-the-time-goes-at-25d8cf4e.md) | On 128 machines the stall is 2 to 7 times a bare relay's, and the machines mostly wait for the slowest |
| [columns-at-the-whole-size](columns-at-the-whole-size.md) | The stall falls from over 5 times the limit to about 2. The tail is a slow front-end, and with shedding a slow client |
| [reads-and-mounts-at-the-whole-size](reads-and-mounts-at-the-whole-size.md) | Saves take 1.2 to 2.2 times the limit through every interface, where 25d8cf4e takes 2.0 to 3.9. A slow front-end that cannot shed, or a slow client, makes it 2.8 to 3.8 |
| [samples-and-restores-traced](samples-and-restores-traced.md) | On 32 cores, samples wait for the benchmark's own readers, and then for a core at each hop. A restore's cost is its small files' messages |
| [the-tail-at-the-whole-size](the-tail-at-the-whole-size.md) | The last writers wait for slow front-ends and for their own small files, and a crawling disk sets the worst round. With the cures, saves take 1.2 to 1.7 times the limit |
| [audit-of-columns](audit-of-columns.md) | 205 promises checked under faults, with masked stripes, on ec8ec184 and e52bb400 |
| [one-copy-under-faults](one-copy-under-faults.md) | No old answer under splits and pauses. Three enclosures that die at once now stop all requests |
| [in-turn-on-32-cores](in-turn-on-32-cores.md) | Against 25d8cf4e, mounts save 2.7 times as fast and S3 a tenth faster. NFS is level, but its small writes and its samples have lost |
| [final-build-on-32-cores](final-build-on-32-cores.md) | Every workload in turn with 25d8cf4e, the losses that are left, and the main job beside Ceph |
| [figures-of-earlier-builds](figures-of-earlier-builds.md) | Tables that the manual once had: one node alone, peers, uneven links, faults, cold lookups, and the cost of a byte |
| [last-runs-at-the-whole-size](last-runs-at-the-whole-size.md) | Over three turns, the final build's stall is 1.7 to 2.3 times the limit, and 25d8cf4e's 2.2 to 5. Faults, uneven clients, small requests and power cuts |
| [black-box-audit](black-box-audit.md) | What is new since 25d8cf4e, checked from outside: no loss, a job that nobody resumed, and a diff that misses an mtime |
| [upgrade-from-25d8cf4e](upgrade-from-25d8cf4e.md) | Rolling upgrades with mounts, snapshots and kills, and restacking beside old front-ends, lost nothing |
