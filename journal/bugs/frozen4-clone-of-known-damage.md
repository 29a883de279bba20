# FROZEN4 and KIN5: a clone of known damage replaced a sound object

**Found by** two testers of 613619b0, after more faults than two drives.

**How it showed.** Status said `DATA_DAMAGED`. CopyObject, `copy_file_range`, `shoal clone --replace` and the completion of cloned parts all succeeded with a source that could not be read.

**Cause.** A clone looked at no byte. A completion searched only its parts' own extents, and a cloned part has none.

**Fix.** One search follows a part down through its bases. While any damage is reported, a completion and each of the three ways to clone call it.

**Price.** While damage is reported, a clone reads its source's records, and the bytes in damaged segments. A tree with a damaged file cannot be cloned as a whole.

**Test.** `TestBytesThatAreKnownToBeLostAreNotCloned` in `internal/fs`.
