# REPAIR3: a mender called a strip whole that lacked a write which was acked just afterwards

**How it showed.** The review of 7fcd523 paused a writer between its stripe and its back-reference, rolled one drive back, and took an enclosure away for a moment.
The writer woke and acked. Every strip counted as whole, two more drives were lost, and the file was damaged beyond repair.

**Cause.** The mender could not decode those rows of the open segment, and went by the back-references to say whether they mattered.
Those are written beside the stripe, and the fence does not stop them.

**Fix.** In an open segment, the mender decides nothing while a drive that did not answer could make some rows decodable.

**Test.** `TestAWriteThatIsAckedAfterAMendHasAllItsStrips`, in `internal/stripe`.

**Cost.** Such a segment is verified only once the drive answers, or the segment is closed. Its owner closes it as soon as it sees either drive's change in the map.
