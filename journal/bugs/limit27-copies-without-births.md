# LIMIT27: copies that no time of birth gives away

**Found by** the review of the limits at 613619b0. It is open, as what is left of [TOOL9](tool9-server-leads-to-a-copy.md).

**Clones of disks.** TOOL9 proves that a perfect clone cannot be noticed, and tells of the refusal that was tried. Binding labels to devices' serials would catch only some clones, and was not built.

**File systems without times of birth.** A plain copy there serves beside its original: `ACopyWithoutTimesOfBirthServesNothing`, in `internal/enclosure`.

**The attempt.** `checkOriginal` was made to refuse a drive that has a place in a cluster and no time of birth. In that test the *original* then failed to open, since nothing tells it from the copy.
So a released cluster on such a file system would stop at its upgrade, with no way to open its data. The attempt was left out.
By reasoning, to refuse only blank drives there would leave those clusters as they are, and keep them from replacing a drive.
