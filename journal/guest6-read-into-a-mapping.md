# GUEST6: bytes that were read straight into a mapping were lost

**How it showed.** A program packed files into a mapped one by `readinto`, with no fault, and every call succeeded. 13 of 256 samples were zeros with four workers, and 4 of 1,024 with one. Found by the third tester of the clients.

**Cause.** A read that goes round the kernel's pages pins the caller's buffer until the mount answers. If the mapped page is dropped meanwhile, the answer goes into a page that belongs to no file.
The mount has pages dropped when their file changes, and the kernel drops them at each `open` and `mmap`.

**Fix.** If a process has a file of the mount mapped for writing, what it then opens for reading is read through the kernel's pages (`internal/mount/pinned.go`). Nothing is pinned then.

**Test.** `test/mount`: `BytesThatAreReadIntoAMappingAreKept`.

**Cost.** Each such read takes one more round trip. While any file is open for both reading and writing, each `open` for reading looks at its caller's `/proc/PID/maps`. Neither was measured.

**Still open.** A source that was opened before the mapping was made, for writing too, with `O_DIRECT`, or on another native mount is still read into pinned pages. `BytesThatAreReadIntoAMappingFromAnEarlierOpenAreKept` is expected to fail.
Left to try: to read every file through the kernel's pages. A build that does so for read-only opens passed `test/mount` once. It was not run under faults, where a read could then mix pages of two versions, and is not in use. It would not help `O_DIRECT`, which pins its buffer on any file system.
