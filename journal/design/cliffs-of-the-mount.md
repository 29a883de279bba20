# Cliffs of the mount

*2027-01-10.* The review of 25d8cf4e found work whose cost on a native mount grew with something that should not matter. Most of those cliffs are gone, and the last table has the rest.
"Before" is the review's figure. "After" is one run of its script, on five cores of a busy machine, so trust the counts. `test/mount/cliffs_test.go` and the tests of `writebehind` and `readahead` hold them.

| Work | Before | After | The change |
|---|---|---|---|
| An `open` of a file that another program has mapped | 320 of 320 MiB fetched again | 0 | Current pages are kept. The new descriptor reads through them, since the kernel drops all pages at each `mmap` of one that does not |
| Five runs of 32 KiB writes in turn, into 200 MiB | 6,405 requests | 220; one run takes 210 | Up to 32 blocks fill at once |
| Many threads that read one descriptor | 12,312 requests with 16 | Under a third of the reads, with 24, in virtual time | 64 streams, not 8 |
| A SQLite commit beside 49 idle databases | 301 requests | 7, as alone | The mount answers its own opens from memory, and makes them all on one thread |
| `cp` of 3,000 holes of 4 KiB | 6,048 requests | 78; `cat` takes 35 | After eight small holes in a row, a search for a hole starts further on |
| `grep -m1` in 40 GiB | 1,658 pages of metadata | 14 | A file that takes as much room as its size is not searched |
| A log that grows while 16 MiB of it are read | 533 MiB fetched for 200 | 30 READs; 22 if it is still | A change that only a READ has shown drops read-ahead within half a second, and not at once |
| An `open` with 20,000 mappings, while another program has a file open for writing | 4.4 times as long as alone | 1.1 | From Linux 6.11 the list of mappings was read after a query had already given the answer |
| `find` of 200,000 files with `ro,cache=1h` | 509 MiB, and 555 with the new fields | 334 | Files that cannot be written share one empty write-behind |

## Wrong guesses

- **That the log's reader lost only its generation.** With that cured it still took 93 to 105 READs. Its window reached the end of the file, so each append was fetched by itself. A second short piece at the end now waits until the reader is near.
- **That only growth should be put off.** Replies overtake each other, and a busy file's ctime moves while its size does not.
- **That several filling blocks would need a new order.** The old one holds if a block first sends those that it must follow, and later ignores any that is still filling. But every run counted as extending the file, since the size came only from lookups. It now comes from the answers to writes too.

## What is left

| | |
|---|---|
| With `cache`, or before Linux 6.18, memory still follows the files that the kernel knows | Otherwise the mount has the kernel prune those that are out of use: see `prune.go`. To evict them would empty the cache that `cache` is for. An older kernel can only be told to drop a name, which also detaches what is mounted there |
| An `open` for reading still has the kernel go through the caller's mappings: 0.3 µs each, and 7 ms with 20,000 | [GUEST6](../bugs/guest6-read-into-a-mapping.md) needs the answer, and nothing in `/proc` tells exactly that the mappings are unchanged. In a restore by one process with 2,000 thread stacks, it was two fifths of the mounts' CPU |
| An unlock still opens each mapped file: 0.15 ms each | Only the kernel knows which are dirty. `syncfs` would wait for other programs' pages too |
| Records with gaps, and IOR's shared file | Each still waits for a durable write of the one below it. To keep that order in one round trip needs a WRITE with several ranges. To fill the gaps with zeros would overtake other machines' writes there |
| A `write` and an `fstat` in turn | Each `fstat` flushes, or the mtime would move after it |
