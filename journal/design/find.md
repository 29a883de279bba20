# Finding files

2027-01-10. `internal/find`, which uses only `ReadDir` and `GetAttrs`.

**The problem.** GNU `find` on a mount lists one directory at a time, and asks for attributes in the order of the names' hashes, a leaf for each file. Among a billion files that takes days.

| Option | Verdict |
|---|---|
| Scan all inodes in order, and find the paths of those that match | Not built. It reads the whole cluster for any subtree, and a file's inode has only a hint of one of its names |
| An index by age, size or owner | Not built. Every write would pay for it |
| [A job](jobs.md) that the front-ends share | Not built. Its output would have to pass through the tree, and the search would load the front-ends |
| **One process that lists many pages side by side, sorts a million entries by inode, and reads those in bulk** | Chosen |

A search by name or type reads no inode. A large directory is divided into up to 64 ranges of cookies, since its first page tells how many there are.
Patterns are translated into regular expressions, since `path.Match` lacks `[!a]`, and a test compares them with GNU find's.

The first figures were 110,000 to 330,000 files a second, for 2 million in one directory. The command and the cluster then shared three cores of a busy machine.
With four cores of its own, by `scripts/import.sh SHOAL 160000` on an AMD EPYC, three runs of each build in turn:

| Seconds | At first (33cccec7) | Now (ed4f86c3) | Files a second |
|---|---|---|---|
| 584,000 files in trees of three shapes, by name | 0.70 to 0.83 | 0.38 to 0.42 | 1,420,000 |
| By size | 1.50 to 1.71 | 0.92 to 1.00 | 590,000 |
| `du --top` | 1.56 to 1.71 | 0.94 to 1.05 | 610,000 |
| 80,000 in one directory, by size | 0.29 to 0.32 | 0.20 to 0.22 | 360,000 |
| 40,000, ten to a directory, by size | 0.27 to 0.29 | 0.15 to 0.17 | 250,000 |

The aim is 400,000. Joining takes about 0.05 s of each run. Each build searched trees that it had imported itself. Three changes were measured only together:

- The heap gets 192 MiB of headroom, in huge pages. The peak of memory rises from 220 MB to 380.
- A round is listed while the last is visited. A search that reads inodes gains from that only beyond a million files.
- While pages are short, 512 directories are listed at once, not 64.

On one tree of 500,000 files, with the cluster on the same four cores, they took a search by size from 1.03 and 1.11 s to 0.78 and 0.77.
About a fifth of the CPU is `tree.locate`, which descends from the root for each inode. It was left so, since reusing a parent's hint would cost front-ends trips after a split.

On a tree of 2,334 paths, six searches gave the same paths as GNU find on a native mount.
