# The price of ending the losses

What do the fixes since b52cb85 cost at 80 front-ends over 24 enclosures, and is any request refused when there is no fault?

- The stall, creates and the metadata mix are undecided: the builds' ranges overlap. Every answer was right.
- Deletes are 11 to 14% slower, and overwrites of one shared file 23%. The p99 of a small write in the S3 mix rose by half.
- **The aim of no refusal without a fault was missed,** in two ways. One of them is new.

## How it was measured

Each of the four series below had a new virtual machine of 32 cores, with drives in memory. Machines differ, so compare only within a series.
There was no warm-up. Each `train` had a new cluster, and the other workloads shared one, in this order. One build's `shoal bench` loaded every subject of a series.

    shoal up --dir /dev/shm/c --base-port 0 --frontends 80 --enclosures 24 --drive-size 1GiB --buffer-size 32MiB &
    export SHOAL_CLUSTER=/dev/shm/c/cluster.json    # wait until it exists; P is nfs, then s3
    shoal bench train --protocol $P --size 4GiB --writers 2000 --small-files 8 --rounds 3
    shoal bench metadata --protocol $P --duration 4s
    shoal bench overwrite --protocol nfs --duration 3s
    shoal bench creates --protocol $P --writers 2000 --file-size 4KiB --duration 4s --kinds rank --spreads one

`bench` leaves its own clean-up out of its count of requests sent again. So the front-ends' counts were read after each workload too:

    jq -r '.frontends[].admin + "/metrics"' $SHOAL_CLUSTER | xargs curl -s |
        grep -E '^shoal_(txn_too_old|nfs_errors.*JUKEBOX|s3_errors)'

The S3 refusals below are by `bench` alone. The script looked for the status 503 in `shoal_s3_errors_total`, which labels them `SlowDown`.

## 1. Before and after

The builds took turns. In b52cb85's first run the host withheld 7 s of CPU, and in the others under 3 s.

| Runs 1; 2; 3 | b52cb85 | 9d11af3 | Median |
|---|---|---|---|
| Stall of each round, s: NFS | 8.27, 4.95, 4.62; 2.61, 2.59, 2.39; 2.79, 2.53, 2.70 | 2.95, 2.67, 2.74; 2.84, 2.58, 2.89; 2.81, 2.55, 2.60 | undecided |
| ...S3 | 3.39, 3.81, 6.88; 5.38, 3.59, 3.13; 4.78, 5.45, 5.53 | 5.53, 4.92, 5.61; 3.59, 5.31, 5.39; 4.48, 3.38, 3.78 | undecided (3.81 and 5.31) |
| Read p99 meanwhile, ms: NFS | 5,472; 819; 1,057 | 991; 938; 1,016 | undecided |
| ...S3 | 815; 586; 844 | 860; 975; 926 | **+14%** |
| Files a second in one directory: NFS | 15,901; 16,648; 16,622 | 15,181; 17,226; 17,174 | undecided |
| ...S3 | 10,169; 11,506; 7,364 | 10,341; 11,395; 12,248 | undecided |
| Deletes a second: NFS | 25,956; 29,096; 29,999 | 20,764; 25,098; 25,853 | **-14%** |
| ...S3 | 10,097; 11,308; 9,897 | 9,029; 8,833; 9,204 | **-11%** |
| Metadata operations a second: NFS | 39,821; 43,731; 42,891 | 40,428; 46,629; 45,235 | undecided |
| ...S3 | 12,508; 14,518; 14,711 | 11,895; 13,955; 13,203 | undecided |
| p99 of that mix's writes, ms: NFS | 30; 28; 27 | 29; 28; 28 | undecided |
| ...S3 | 119; 109; 108 | 170; 163; 186 | **+56%** |
| Overwrites of 4 KiB a second: a file each | 10,602; 10,736; 10,601 | 10,232; 10,401; 10,344 | **-2%** |
| ...one shared file | 1,000; 1,035; 1,046 | 790; 794; 806 | **-23%** |
| Sent again in `train` over NFS | 47; 0; 0 | 0; 0; 0 | |
| JUKEBOX answers there, with the clean-up | **1,106**; 0; 0 | **724**; 0; 0 | |
| Sent again in the S3 mix, after a 503 | 0; 0; 0 | **1; 1; 2** | |

No other workload had a request refused or sent again.

## 2. Why requests were refused

27d1b38 was given a counter in `txn.DB.Run`, labelled with each refusal's reason, age, kind of key and operation. It ran `train` over NFS and then the S3 mix.

| Run | CPU withheld, s | Stalls, s | NFS: sent again; JUKEBOX | Mix, a second | Its writes' p99, ms | S3: sent again |
|---|---|---|---|---|---|---|
| 1 | 24.8 | 8.23, 5.14, 5.42 | 109; 1,297 | 10,099 | 198 | 0 |
| 2 | 4.2 | 3.00, 2.80, 3.04 | 0; 0 | 11,112 | 168 | 0 |
| 3 | 2.8 | 2.75, 2.62, 2.65 | 0; 0 | 11,409 | 239 | 0 |
| 4 | 2.1 | 2.81, 2.49, 2.54 | 0; 0 | 11,288 | 203 | 0 |
| 5 | 1.1 | 2.76, 2.51, 2.53 | 0; 0 | 11,837 | 177 | 1 |
| 6 | 0.9 | 2.70, 2.44, 2.49 | 0; 0 | 12,399 | 187 | 0 |

**A PUT that another PUT of its key overtakes.** This is new with 0736602, and met at most two requests in a run of tens of thousands.
`rivalry.giveWay` lets such a PUT yield only to a change that comes after it has looked. So it waits eight times 25 ms for a third PUT, and gets 503 if none comes.
Run 5 counted just those nine tries, on one front-end. A very hot key always has a third PUT, so it is the warm keys that are refused. The wait would explain the p99 too.

**Deletes after a stall.** These came only in a build's first `train` on a machine, but in all four of those, b52cb85's among them.
In run 1, four front-ends gave all the JUKEBOX answers. Each was to a REMOVE that was dated over 2 s back, and had met a later stamp.
No other client touched those files. The likely cause, from reading `arrival/history.go` and not from a test: a front-end that stalls with a full socket
goes on giving that connection's calls the date of the stall. A later delete then looks older than its file. The client sent them again, and the run ended well.

Neither was fixed then. For the deletes, see [what came next](../design/connections-in-doubt.md).

## 3. The figures in the manual

a75c261 ran alone, on a slower machine. Its host withheld 109 s of CPU in the first run, and 7 and 6 s in the others.

| Runs 1; 2; 3 | NFS | S3 |
|---|---|---|
| Stall of each round, s | 5.75, 6.43, 6.16; 2.97, 2.99, 2.84; 2.93, 2.91, 2.72 | 6.19, 6.12, 6.68; 4.08, 6.89, 3.96; 5.59, 3.63, 5.14 |
| Read p99 meanwhile, ms | 2,982; 1,024; 926 | 1,139; 770; 885 |
| Files a second in one directory | 12,325; 15,361; 15,118 | 9,119; 6,489; 9,403 |
| Deletes a second | 16,516; 21,742; 21,604 | 5,944; 7,051; 8,967 |
| Metadata operations a second | 27,895; 37,380; 34,218 | 8,813; 11,286; 11,111 |
| p99 of that mix's writes, ms | 42; 33; 36 | 279; 179; 243 |
| Overwrites a second: a file each | 6,836; 10,017; 9,584 | |
| ...one shared file | 569; 750; 725 | |
| Refused | 823; 0; 0, in the clean-up of `train` | 1; 1; 0, in the mix |

Nearly all are worse than 9d11af3's above. That the machine is the reason is a guess: these two builds never took turns.

## 4. Each fix by itself

Thirteen builds took turns, three times, each on a new cluster. `creates` ran for 1.5 s, and the rest for 2 s. HEADs are `metadata --writes 0 --files 2000`.
Each fix stands against its parent, but for two, which have one small commit between (9bd8bc8 and b33c94a). The stall was not measured for each fix.

| Fix | A second | Before | After | Median |
|---|---|---|---|---|
| No grace: 8e0732c, 0736602 | NFS creates | 12,287; 13,362; 12,884 | 12,865; 13,088; 12,243 | undecided |
| | NFS deletes | 24,622; 23,605; 23,065 | 25,754; 22,758; 19,626 | undecided |
| | Overwrites of one file | 955; 963; 909 | 721; 737; 758 | **-23%** |
| | S3 mix | 11,125; 11,658; 11,164 | 11,239; 10,730; 10,193 | undecided |
| | ...its writes' p99, ms | 119; 136; 131 | 319; 194; 138 | **+48%** |
| | ...sent again, in all | 0; 0; 0 | 0; 2; 1 | |
| Head starts: 8c262a7, d5f32cc | NFS creates | 13,137; 12,291; 11,457 | 12,987; 12,105; 12,220 | undecided |
| | NFS deletes | 22,566; 20,354; 17,377 | 19,076; 19,134; 20,269 | undecided |
| | Overwrites of one file | 747; 680; 728 | 716; 725; 724 | undecided |
| Seals: 9df14df, b380c64 | NFS creates | 12,612; 13,353; 13,119 | 12,304; 13,448; 14,071 | undecided |
| | NFS deletes | 22,146; 23,672; 24,359 | 21,968; 24,138; 23,621 | undecided |
| | Overwrites of one file | 865; 965; 975 | 928; 1,032; 997 | undecided |
| Lingering files: 1d02c16, 8c262a7 | NFS creates | 13,196; 13,255; 11,683 | 13,137; 12,291; 11,457 | undecided |
| | NFS deletes | 22,896; 20,511; 19,402 | 22,566; 20,354; 17,377 | undecided |
| | Overwrites of one file | 754; 701; 736 | 747; 680; 728 | undecided |
| | S3 creates | 812; 628; 1,137 | 953; 9,592; 5,789 | undecided |
| | S3 deletes | 2,707; 2,642; 3,341 | 3,519; 8,874; 7,991 | see below |
| The table of fields: ebe57d4, e232b0a | HEADs | 18,493; 24,249; 24,738 | 22,961; 22,018; 28,961 | undecided |
| | S3 creates | 5,964; 10,675; 9,700 | 2,309; 1,635; 753 | see below |
| | S3 deletes | 8,101; 10,073; 10,249 | 5,853; 4,426; 2,357 | see below |
| Attempts: 48c672e, b7593d7 | S3 creates | 565; 7,700; 569 | 955; 1,589; 7,282 | undecided |
| | S3 deletes | 2,308; 9,898; 3,545 | 3,065; 4,449; 9,538 | undecided |
| Former rights: b7593d7, e409e90 | S3 creates | 955; 1,589; 7,282 | 5,969; 6,204; 3,925 | undecided |
| | S3 deletes | 3,065; 4,449; 9,538 | 8,801; 9,529; 7,218 | undecided |
| | NFS creates, after those | 17,731; 17,878; 17,063 | 17,369; 18,188; 14,158 | undecided |
| | NFS deletes | 19,258; 20,896; 17,668 | 19,979; 20,150; 15,606 | undecided |
| Watched directories: 880cfb4, 1d02c16 | NFS creates | 13,688; 12,575; 11,769 | 13,196; 13,255; 11,683 | undecided |
| | NFS deletes | 23,396; 20,315; 21,740 | 22,896; 20,511; 19,402 | undecided |

Ending the grace accounts for the slower overwrites of one file, and for the slow PUTs. No one fix was shown to slow deletes.

**A short storm of S3 creates on a new cluster often collapses.** Of 21 runs, 11 made under 2,400 files a second, and the others 3,900 to 10,700.
The deletes then have few files, so their rate says little. ebe57d4, the only build here without the table of fields, never collapsed, and e232b0a always did.
That may be chance: e409e90 has the table and never collapsed either, and storms of 4 s are no slower than b52cb85's. It needs more runs of that pair.

These workloads miss some prices. `bench` numbers no attempts, withdraws no rights, uses no project and moves no tree into the trash. No commit waited for a head start.
So those five fixes were timed only for requests that do not use them.
