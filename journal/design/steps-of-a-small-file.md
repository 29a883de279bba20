# The steps of a small file

**The problem.** At 80 over 24, a file of 4 KiB made by stock NFS calls took 10.5 messages and 1,500 µs of CPU. The aim was 5 messages, and the roofline is about 150 µs.
Three small savings were kept. They do not reach that aim, because half the messages belong to one swap that nothing can share.

## Where the ops go

Each op was counted by its caller, on real processes: 10 front-ends over 24 enclosures, 25 writers each, on four cores of a busy machine.

| Step | Ops for a file | Why it exists |
|---|---|---|
| Read the lane's leaf, and complete a rival's version | 3.9 | An update starts from a version that all three members hold, and 79 others keep changing the leaf |
| Swap it, with 0.3 races lost | 3.0 | Only one create of a name may win |
| Store the bytes | 3.0 | Three copies. Each write went alone |
| Write the inode, and then its extent | 1.8 | A handle must work through any front-end once CREATE is answered. Writers share these swaps |
| Check the directory | 1.3 | Its mode, and that it is still busy. Writers share this too |
| Upkeep: the flush, claims, splits, the count of free pages | 3.1 | |
| Probes | 1.8 | They find a lagging drive. They go by time, so at full speed they are about 0.5 |

The profile is flat. Front-ends have 38% of the samples, enclosures 22% and servers 17%. A third of a front-end's are the fabric's sends, receives and wake-ups, and a tenth is allocation.

## Kept

| Change | By itself |
|---|---|
| Small writes gather while two are on their way to their segment | 12.1 to 10.5 ops a file in `test/costs`' storm. A third concurrent writer may wait one more trip |
| A session that only writes to the buffer probes its three enclosures, and not all | 3,300-4,000 probes in a storm fell to 2,000-2,800, at 6 over 16. The rest are the session's own |
| A bucket vouches for the root (`fs/object_root.go`, feature `vouched-buckets`) | A HEAD or GET checks one page fewer: 9 ops to 6 for a key at the top of its bucket. That page was the cluster's hottest. A front-end's first read takes one more trip |

A chmod that keeps anybody from searching the root ends the last saving for good. Changes by key still check the root, since they must meet its stamps.

Two clusters of 6 over 16 ran side by side on the same four cores, one with an early form of the first two changes, and with the leaves below.
Its ops for a file were about a tenth fewer. Its rate was no better: 1,044, 1,291, 1,071 and 924 files a second, against 1,336, 1,027, 1,069 and 1,179.

## At 80 over 24

One machine of 32 cores ran all nodes and the load, with drives of 1 GiB in memory and buffers of 32 MiB. The builds took turns, with a new cluster for each run, and the rows in this order.
A storm was 2,000 writers of 4 KiB in a new directory, which was then listed and read back. No request was sent again. The host withheld 11 s of CPU from b52cb85's first run, and at most 7 s from the others.
dba220e3 has all the work since b52cb85, so the gains are not those of these changes alone.

| Three runs | b52cb85 | dba220e3 | Medians |
|---|---|---|---|
| NFS files a second, in a storm of 1 s | 15,117; 15,959; 17,618 | 18,068; 19,855; 19,677 | 1.23 |
| ...of 2 s, as in earlier entries | 15,164; 17,083; 17,408 | 17,929; 17,429; 19,066 | **1.05** |
| ...messages for each | 11.6; 11.3; 11.4 | 10.1; 10.3; 10.1 | 0.89 |
| NFS mix, a second | 29,137; 29,183; 30,610 | 29,715; 27,660; 30,407 | 1.02 |
| S3 mix, a second | 12,324; 13,027; 13,657 | 14,320; 13,366; 14,909 | 1.10 |
| ...messages for each | 20.2; 19.8; 20.6 | 16.1; 16.8; 16.1 | 0.80 |
| Files a second by the mount's calls | | 12,496; 13,494; 15,522 | 0.79 of b52cb85's stock calls |
| PUTs a second in the worst storm of 1 s: of two, and of six | 975; 2,856; 5,418 | 11,308; 12,741; 12,133 | 62-64% of NFS's files |
| ...in the best | 1,745; 6,568; 7,819 | 15,407; 15,915; 15,577 | |

Ten storms of PUTs were planned, and six fitted in the time. Storms of 2 s [once made 17,000](../runs/small-requests.md), on another machine.
The guess is that a storm's start weighs more in 1 s, since its PUTs claim their records until the directory is wide and on its fence lists. That was not traced.

## Tried and dropped

| Idea | Result |
|---|---|
| A busy front-end sends its trips in waves, each when three quarters of the last have returned | 9.4 messages a file fell to 8.8, and to 9.0 if it awaited them all. The rate was within the noise. A front-end that waits for a core already works in waves |
| Cut the leaves of new inodes ahead from 5 writers on, each for as many files as fit ([patch](steps-of-a-small-file-leaves.patch)) | A third fewer splits, but 10.8 ops a file against 10.5. A leaf that is cut ahead must also be linked, and is left less full |

**A wrong guess.** We expected waves to halve the messages. A wave had 14 trips and took about 12 messages, and a file needs about ten trips in series, so a wave finishes only two files.

## Reasoned, and not built

| Idea | What it would save | Its trouble |
|---|---|---|
| Bytes and inode in one trip, the name in a second | For stock NFS, nothing | CREATE must be answered, with its name taken, before the client sends any bytes. For a PUT it saves a trip and no op |
| Read only the two members that are swapped last, and let the first swap show that the version was complete | Under 1 op, since more races are lost | |
| Read only the first member, and build on whatever it holds | About 2.5 ops | A cell's repair counts on no member being two versions ahead, both to reissue and to know an old disk. It needs a feature, and the model check |
| Keep the lanes on a few enclosures, so that their ops share messages | About 1 message | Creates would no longer grow with the enclosures |
| Trust a hint of a busy directory while its lane shows no fence | 1.3 ops | Not every change to a directory's inode fences its lanes |
| Put off the flush until a storm is over | 0.8 ops, in a short storm only | The work is the same |

With all of them a file would still take about six messages. Fewer needs one writer for each lane, and only the native mount can choose its front-end.

**The metadata mix** is its reads. A LOOKUP checks two pages, and a HEAD in that corpus 3.7 before this change, each on three drives. Over NFS, only reading fewer copies can move it.
