# The main job at 80 over 24, after the speed work

2027-01-08. 32 virtual cores ran all the nodes and the load, with drives in memory. The builds took turns, and every answer was right.

    scripts/crowd.sh --runs 1 --rows 'cycle files metadata' --duration 2s --load NEW x=BUILD@80

The host withheld 125 s of CPU from b52cb85's first run, and at most 5 s from each of the others.

| | b52cb85 | 329266d |
|---|---|---|
| NFS stall, s: median of three rounds | 6.62, 3.17, 2.74 | 3.14, 3.09, **4.14** |
| ...the worst | 10.45, 3.18, 2.76 | 3.59, 3.59, **6.47** |
| ...requests sent again | 221, 0, 177 | 0, 0, 0 |
| S3 stall, s: median | 6.48, 3.61, 4.40 | 3.37, 2.79, 2.80 |
| ...the worst | 7.50, 4.03, 6.71 | 4.15, 3.34, 3.20 |
| NFS files a second | 11,847; 12,520; 13,766 | 12,545; 14,564; 15,268 |
| ...messages for each | 15.1, 15.3, 14.5 | 14.5, 14.0, 13.5 |
| PUTs a second | 10,126; 2,488; 2,831 | 14,584; 17,691; 16,263 |
| NFS deletes a second | 17,259; 21,230; 21,360 | 17,760; 21,152; 21,590 |
| S3 deletes a second | 8,783; 5,596; 5,702 | 12,464; 14,811; 15,042 |
| NFS metadata mix, a second | 30,715; 33,347; 36,482 | 33,086; 32,782; 35,304 |
| S3 metadata mix, a second | 10,511; 11,721; 12,431 | 11,621; 11,899; 12,685 |

S3's collapse has gone. The metadata mix has not moved. **The NFS stall has probably become worse.**

## Healthy enclosures are avoided

The NFS cycle was run again, with buffers of 64 MiB, on hosts that withheld much CPU. Five runs that they starved past their time limit are left out: two of each build in the second and third rows, and one of b52cb85.

| Build | Stalls of each run's three rounds, s | An enclosure was avoided, with no fault | CPU withheld, s |
|---|---|---|---|
| b52cb85 | 3.8 3.3 3.0; 5.5 2.7 2.8; 4.2 4.0 2.9 | it cannot | 118, 58, 98 |
| 30e876b | 4.1 4.4 4.7; 2.9 3.1 3.5 | in both runs | 41, 15 |
| ...with `maxStretch = 1` in `fs/admit` | 3.0 2.8 2.7; 3.3 2.9 2.6 | in neither | 23, 19 |
| 47c0285, whose trials only read | 3.8 8.5 3.1; 5.1 7.9 8.6; 4.1 3.5 2.4; 3.9 3.0 2.5 | once or twice in each | 102, 303, 100, 35 |

The first row took turns with the last, and the second with the third. Two runs prove little. The guess is that the stretched gate lets six times the work gather at one enclosure,
whose process then fails its [trial](../design/slow-enclosures.md) for want of CPU. The stretch is also what wins on uneven links, so it stays until that is settled.
The trial [has since been mended](../design/slow-enclosures.md#latency-alone-convicted-healthy-enclosures).
