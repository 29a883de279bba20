# Asking all members of a hot page

*2027-01-11. In force (`cell/hot.go`).*

## The problem

`shoal bench replace` has 16 clients put files under one name. On the default cluster, of 3 front-ends over 4 enclosures, it was [the worst loss against 25d8cf4e](../runs/final-build-on-32-cores.md).
S3 and NFS had lost a seventh to a fifth of their rates, and the slowest PUT took 0.35 to 0.9 s in place of 0.16 to 0.4. Through 8 of 80 front-ends nothing was lost.

Counts showed as many swaps, conflicts and retries as before, but 36 messages for a PUT in place of 23. So the time went in reading.
Two mechanisms that 25d8cf4e lacks ask one member first, and the others in a second round trip if that will not do:

- [A lookup](one-copy-lookups.md) needs the second trip if the page has changed and has no note. It then asked all members the next time, but only until it once found the page at rest. A client that polls a page finds it at rest between any two changes.
- [A pipelined update](pipelined-updates.md) needs it if its edits change nothing. In a race for one name, most commits end so: they find that they have lost, or meet an intent.

## The options

A trial build had a switch for each. They took turns on 32 cores, with drives in memory, and each run had a new cluster and lasted 1.2 s.

    shoal up --drive-size 1GiB --buffer-size 32MiB -- shoal bench replace --protocol s3 --duration 1200ms

Cells give the median and the range. Each series had a machine of its own, so compare only within one.

| First series, six runs | PUTs a second | Their p99, ms | Renames a second |
|---|---|---|---|
| 25d8cf4e | 600 (551 to 726) | 143 | 156 (124 to 187) |
| As it was | 502 (454 to 635) | 306 | 131 (120 to 174) |
| No lookups, and no notes | 627 (582 to 719) | 194 | 157 (133 to 191) |
| No pipelining | 552 (518 to 612) | 186 | 157 (140 to 183) |
| Neither | 603 (597 to 677) | 240 | 149 (141 to 187) |
| **(a)** For 50 ms after a round that changed nothing, updates of that cell read all members | 556 (534 to 618) | 240 | 155 (122 to 178) |
| (a), and writers note no shared page | 544 (485 to 671) | 252 | 135 (129 to 169) |

| Second series, nine runs | PUTs a second | Their p99, ms | Renames a second |
|---|---|---|---|
| 25d8cf4e | 656 (568 to 703) | 171 | 162 (144 to 179) |
| As it was | 562 (491 to 636) | 213 | 160 (121 to 169) |
| (a), and **(b)** for 50 ms after a miss, lookups of that cell ask all members | **651** (603 to 716) | 157 | 155 (132 to 182) |
| Both, and nobody notes such a page at once | 629 (536 to 703) | 172 | 156 (136 to 171) |
| (a), and an idle session asks the other members in place of sentinels | 608 (584 to 694) | 203 | 155 (136 to 177) |

| Third series, nine runs | PUTs a second | Their p99, ms | Renames a second |
|---|---|---|---|
| As it was | 485 (454 to 546) | 252 | 134 (127 to 157) |
| As built, with (a) and (b) | **654** (548 to 672) | 185 | **164** (137 to 187) |

In the third series the host withheld far more CPU from the first row, although mostly in other workloads. So the second's gain of 16% for PUTs is the safer figure. The gain for renames showed in two series of three. (b) was not timed alone.

**(a) and (b) were chosen.** To turn lookups off would give up their gain at 80 front-ends, and their way round a slow enclosure. To turn pipelining off would cost a storm a tenth.

## Why it is safe

Both ways of reading were there, and either is right at any time. The new table only chooses between them. The check of cells gives each call a new store, so the table is empty there, and its states are as they were.

## The price

A hot page is asked of three members where one might have done. These are messages for each operation, in the three turns of the third series, with 80 front-ends over 24 enclosures. The host disturbed the rates too much to compare them.

| | Before | After |
|---|---|---|
| A file over NFS | 9.8; 8.8; 7.9 | 8.3; 8.0; 7.7 |
| ...over S3 | 10.0; 8.4; 7.3 | 9.7; 7.8; 8.1 |
| Lookups with 5% of writes, over NFS | 7.5; 5.6; 6.1 | 6.0; 5.6; 5.7 |
| ...over S3 | 13.1; 13.1; 13.9 | 15.6; 14.5; 12.8 |
| An overwrite in a file each | 11.1; 10.0; 9.8 | 9.6; 10.9; 10.7 |
| ...in one shared file | 16.9; 13.3; 14.4 | 14.3; 12.4; 12.4 |

All the ranges overlap. No other time than 50 ms was tried.
