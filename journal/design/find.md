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

| 2 million files in one directory, three runs | Time, s | The command's CPU, s | Files a second |
|---|---|---|---|
| By type | 6.0 to 8.1 | 6.4 to 6.9 | 250,000 to 330,000 |
| By size | 9.4 to 17.9 | 12.1 to 15.7 | 110,000 to 210,000 |
| `du --top` | 11.6 to 13.7 | 13.2 to 14.8 | 150,000 to 170,000 |

The command and the cluster shared three cores of a busy machine, and for part of the time with a second cluster. The aim is 400,000 a second on four cores, and **it has not been shown**.
By its CPU alone the command could reach 580,000 on four cores of its own. A third of that CPU is in the listing, a third in reading inodes, and a tenth in the collector.

On a tree of 2,334 paths, six searches gave the same paths as GNU find on a native mount.
