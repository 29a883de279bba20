# FROZEN3: an object of cloned parts was hardly freed

**Found by** a tester of 613619b0.

**How it showed.** 16 GiB were moved in parts of 8 MiB, as `aws s3 mv` does, and then deleted. After ten minutes 95% were still held, the front-end spun, and its other deletions waited.

**Cause.** Each part has its own pin on the source. When a pin went, the whole source was trimmed, and for each version all the pins were read.

**Fix.** Only the pin's own chunks are trimmed with it, and the source's other records. A batch of versions reads an inode's pins once.

**Test.** `TestOnlyWhatAPinHasCoveredIsTrimmedWithIt` in `test/projects`.

**What is left.** Each part still reads the remaining pins, which is the square of their number. An upload has at most 10,000.
