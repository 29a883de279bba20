# The calls for a small file on the native mount

**The problem.** With [leases](directory-leases.md), Python still took six requests to read a small file, and five to make one. And the mounts of a crowd sent each lane's names to every front-end.

## Fewer calls

| Option | Requests | Outcome |
|---|---|---|
| Start a READ at the open | A read: 6 to 5 | Not built. Each `fstat` must still ask after it began |
| **The first `fstat` or read fetches the file, and that copy tells its end once** | 6.2 to 4.3 | Taken |
| **The reply to a create answers the check of rights that ends the same `open`** | A create: 5.6 to 4.7 | Taken |
| A file's LOOKUP answers the GETATTR that follows it | One fewer for a `stat` or a read | Wrong. `open(O_PATH)`, a write elsewhere and `fstat` send the same two requests. A time limit would only narrow that |
| A leased directory answers for its files' names too | One fewer, the second time | Not built. A slow commit in a directory that was busy changes a name without its inode, so the lease would need a fence of the lanes |
| Hold a new file until its close, and send it whole | A create: 1 | Not built. `open` must fail if the name cannot be made, others must see it at once, and the kernel needs its inode number |
| Skip the LOOKUP before a create | One fewer | It looks like that of a `stat` |
| `stat` in bulk | | Each must be answered by a call that was made after it began, and a thread makes one at a time. With `cache`, a listing does it already |
| `unlink` in bulk | | The kernel sends one at a time for a directory, and each must be durable when it returns. A move into `.trash` is the bulk call |

## Choosing the front-end by lane

The 1,024 lanes are dealt out to the listed front-ends in equal runs. Only names in a directory that is wide and busy go that way: otherwise all readers of one file would meet at one front-end.
The pool passes over one that is slow or gone, as for any other call.

The mount needs the key of the lanes, which also made the cookies of listings. With that, a client could make two names with one cookie. To change the cookies at an upgrade would derail the listings that are under way.
So only a new cluster hashes those with another key, and only it tells mounts the first. An upgraded one is not routed. Any such key lets a client aim many names at one lane.

Files of 4 KiB a second, and messages for each, from 2,000 writers at 80 over 24 on 32 quiet cores. Each storm lasted 2 s, and was listed and read back.

| | Files a second | Messages |
|---|---|---|
| b52cb85, CREATE and WRITE | 17,400; 14,700; one run was cut off by its time limit | 11.1; 12.4 |
| Now, the same | 14,800; 16,900; 15,300 | 12.3; 10.5; 11.8 |
| `--as-mount`, with routing taken out | 9,400; 9,800; 10,600 | 18.3; 16.3; 16.3 |
| `--as-mount` | 9,200; 12,100; 12,800 | 19.8; 12.7; 11.7 |

**Routing gave a fifth in two runs, and nothing in the other.** Why was not found. **The aim, 1.6 times the first row, is missed by half.**
It came from a trial that sent one call for a file, with no LOOKUP. A mount sends three, and the LOOKUP alone costs about five messages, since it checks two leaves on three drives each.
The storm's 2 s also include opening 4,000 connections. The mount of b52cb85 sent eleven calls, and no crowd of those was measured.

**What is left to try.** Spare the LOOKUP its check of the directory's inode when the caller holds a lease on it. Route from a storm's first file, and not only once its directory is wide.
