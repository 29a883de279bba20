# NATIVE5: with write-behind, a background job exited with 0, and kept 3 of its 70 MiB

**Found by** the review of 613619b0.

**How it showed.** A job whose shell had ended wrote into a project with a limit on bandwidth. The front-ends were frozen for 3 s during its last close. Nobody else touched the file.

**Cause.** The blocks of a program that has ended keep their date, and the cluster refuses them once that is old. The mount renewed the date only if the file's ctime had not moved, and the job's own blocks had moved it.

**Fix.** Each refused block asks when its own range was last written, or the file last truncated. Extents have stamps already. The inode now has the time of its last truncation, under the feature `fenced-mounts`.
A change that the mount knew of before it made the block does not count, however close to its date that lies.

**What failed.** A trial kept the last writing mount in the inode. One byte from another machine at offset 0 then still cost 64 of 70 MiB.

**Price.** Eight bytes in the inode of a file that has been truncated, and a call for each refused block.

**Test.** `TheBytesOfAnEndedProgramAreStoredUnlessTheirOwnRangeHasChanged`.

**Left.** A block of up to 1 MiB is dropped whole for one newer byte in it, and so are the blocks that continue it, lest they leave a hole.
