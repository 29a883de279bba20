# KIN3: the download of a fragmented clone had no bound on its memory

**Found by** a tester of 613619b0.

**How it showed.** 200 clients downloaded the clone of a file with 102,400 small writes. The front-end took 3.6 GiB, where the source took 0.6.

**Cause.** `mapRest` bounded only a file's own extents, and mapped all of those in 4 GiB of its base.

**Fix.** The file, its parts and every level of a chain of clones spend one budget, and the window shrinks until it fits.

**Price.** An object of very many parts, or a fragmented clone, is mapped in more windows.

**Test.** `TestADownloadMapsNoMoreOfACloneThanOfItsSource` in `internal/fs`.
