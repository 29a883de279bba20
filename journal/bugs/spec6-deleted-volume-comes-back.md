# SPEC6: a deleted volume came back, and the driver could never delete it

**Found by** the review of 613619b0.

**How it showed.** A pod that had been deleted by force was still appending to a file. DeleteVolume answered OK, and the directory was soon back, with no record. So was a volume with directories over 1,024 deep.

**Cause.** The driver dropped its record as soon as the name had gone. But the removal of a tree puts back what was written meanwhile, or lies too deep.

**Fix.** DeleteVolume takes the tree apart itself, and answers Aborted if a part is back. Kubernetes then repeats the call. Neither it nor the sweep drops a record while the removal is under way.

**Price.** A delete takes time by its number of files, and a large one takes several calls.

**Test.** `internal/csi/volume`: `AVolumeThatIsPutBackKeepsItsRecord`.

**Left.** An operator must move the deep directories of a volume up before it can go. By reading, leftovers still lose their record if a new volume has taken the name meanwhile.

**Marked test of what is left.** `TestAVeryDeepVolumeCanBeDeleted` in `internal/csi/volume`.
