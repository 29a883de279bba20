# SIZE5: `shoal fsck` could not be run on billions of files

**How it showed.** The review of 7fcd523 measured 149 bytes of memory for each file. That is 6 TB for the plan's 40 billion.

**Cause.** The census kept a tally for every inode, to compare it with its names and to give paths.

**Fix.** It keeps tallies for directories only. Files are checked in batches of 4,096 numbers, by a sum of hashes to which each inode adds and from which each name subtracts (`fs/upkeep_checkbatches.go`).
A batch whose sum is not zero is judged by the old rules, in a further scan that holds at most four million records. The paths of damaged files are found afterwards, by one more scan. The projects' usage is compared a million tallies at a time.

**Test.** `internal/fsck`: `TestFsckFitsInMemory`, which now also looks during the scan. It finds under one byte for each file. The package's tests of damage were also run once with batches of one inode, and a scan for each.

**Cost, and limits.** A sound cluster at rest takes one scan, as before. One that is being written takes two or more; the time was not measured. Memory still grows with the directories, the segments of data and the problems found.
Nothing larger than 100,000 files was tried. `shoal trash` was suspected of a like fault, which was [RUN12](run12-whole-trash-in-memory.md).
