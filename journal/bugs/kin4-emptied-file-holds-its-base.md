# KIN4 and ROOM6: an emptied clone or object of parts held its old bytes

**Found by** two testers of 613619b0.

**How it showed.** Such a file was truncated to nothing, and its front-end stopped within milliseconds. Its bytes stayed, while `du` said 0 and `fsck` said "clean".

**Cause.** A truncation frees the base in the background, and counts on the sweep. The sweep did not look at clones, and took an empty object for one that had been completed from an empty part.

**Fix.** The sweep frees the base of any file that has been truncated and shows none of it. For a clone it first stops any `copy_file_range` that is about to show that base.

**Price.** One more read in each pass, for each clone that has been emptied.

**Test.** `TestAFileThatIsEmptiedAsItsFrontendDiesHoldsNothing` in `test/projects`.
