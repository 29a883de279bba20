# Twenty million files

These runs are of an early build, and have not been repeated. Three targets were missed: NFS lookups kept under half their rate, not two thirds;
a page of a listing cost up to three times as much in a large directory; and an enclosure's memory doubled.

    shoal up --dir /dev/shm/big --drive-size 32GiB
    go run ./test/size -cluster /dev/shm/big/cluster.json -corpus big -files 20000000
    go run ./test/size -cluster /dev/shm/big/cluster.json -flat wide -files 5000000
    # ...start each front-end's argv again, with --hints 64MiB...
    shoal bench metadata --cluster /dev/shm/big/cluster.json --corpus big --writes 0
    go run ./test/size -cluster /dev/shm/big/cluster.json -list wide -files 5000000

Real processes, three front-ends, four enclosures, drives on tmpfs. The large cluster held 25.1 million files: the
corpus, and directories of 5 million and 100,000. The small one held a corpus of 200,000, and ran beside it.

| Three pairs of runs, in turn | 200,000 files | 20 million | Kept (target 0.67) |
|---|---|---|---|
| NFS lookups a second, Zipf 0.99 | 37,000; 36,300; 26,600 | 16,800; 17,800; 12,600 | **0.45; 0.49; 0.47** |
| NFS lookups a second, uniform | 39,300; 34,700; 24,400 | 15,700; 14,200; 9,100 | **0.40; 0.41; 0.37** |
| S3 HEADs a second, Zipf 0.99 | 29,700; 30,400; 18,300 | 19,600; 20,100; 12,400 | **0.66; 0.66**; 0.68 |
| A front-end's anonymous memory | 194 to 197 MiB | 233 to 234 MiB | |
| An enclosure's anonymous memory | 41 to 43 MiB | **84 to 87 MiB** | |
| From starting a killed enclosure until redundancy is full | under 0.9 s | **13, 20 and 26 s** | |

A first NFS pair, to warm the hints, kept 0.60. Upkeep ran throughout, and was still checking the new inodes of the large cluster.

At 200,000 files every page is a hint, and a lookup is one trip. At 20 million it must fetch its pages in turn, 8 KiB each.
An enclosure's memory has been seen to follow its recent load, and the large cluster had just been filled; these runs cannot tell
that from growth with the files. The return to full redundancy grew with them, because every page on a restarted drive was checked.
It [no longer is](../design/restarts.md).

**Connections** (limit 1 GiB). Three front-ends saved and restored 2 GiB from 2,000 writers among 4,000 clients, and then one of them took
creates from 4,000 writers alone. None ever had more than 488 MiB resident under NFS, or 552 MiB under S3.

| Metadata per file and copy (limit 300), whole pages counted | Bytes |
|---|---|
| 20 million empty files, a thousand to a directory | 245 |
| 200,000 of those | 247 |
| 5 million empty files in one directory; 100,000 | 235; 235 |
| 300,000 files with one extent, in one directory | 267 |

| A page of 1,000 names: leaves read, CPU time; medians of three | In 100,000 | In 5 million |
|---|---|---|
| ListObjects | 1,051, 27 ms | 1,079, 37 ms |
| READDIRPLUS | 765, 14 ms | **1,104, 42 ms** |
| READDIR | 24, 5 ms | **102, 10 ms** |

S3 reads one leaf of each lane, however large the directory. READDIR reads the whole lane that its cookie is in, which is
a thousandth of the directory. READDIRPLUS costs more because the large directory's inodes are not hints, and must be
fetched: 7.9 MB a page against 0.3. [The journal](../design/lanes.md) has the ways out that were weighed.
