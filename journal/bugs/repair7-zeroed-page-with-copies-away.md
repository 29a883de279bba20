# REPAIR7: a zeroed page passed for a blank one while its other copies were away

**How it showed.** Two members were silent, and had been replaced. The page's header on the third turned to zeros, with no restart and no error. Every member was then blank, so the page read as never written.
If the rebuild ended before an absentee returned, their copies were given up. A mender's reservation over a garbled header had the same effect, if both outages began during the mend.
It was left over from [REPAIR1](repair1-replaced-copies.md), and the model check found it.

**Cause.** Neither zeros nor a reservation say whether a version was there before.

**Fix.** The cell's mark does, and lies elsewhere on the drive. A reservation used to set it too, and now leaves it alone. While a group has an absentee, whoever finds no sound version on a Full member
reads the marks: a reader, a mender, an audit or a first writer. A Full member whose mark is set is reported as rotten. Once none is left, the group waits for its absentees.
A cell that has only been reserved now has no mark, so a rebuild scrubs the unmarked cells too.

| Option | |
|---|---|
| Trust no blank page while a group has an absentee | No page could be allocated there, and its rebuild could not end |
| Let reservations go on setting the mark | A first write that an outage cuts short would look like a lost page, and its group would wait for a dead enclosure |
| A flag in a mender's reservation | A first writer reserves without reading, and would erase the evidence |

If the drive silently zeroes the mark as well as the page, nothing in reach differs from a cell that was never written. With the two silent drives, that is three at fault.

**Tests.** `internal/cell`: `AZeroedPageIsNotTakenForBlankWhileItsOtherCopiesAreAway`, and for the other side `AFirstWriteThatWasCutShortMakesNobodyWaitForAnAbsentee`.
[The model check](../design/cell-model.md#with-the-real-policy) now has the real marks, and no longer excuses a lie beside a zeroed header. Four new scenarios, such as `map/quiet:urr:ZG@2.,O@0,O@0:0:6`, fail without the check of the marks.
`-walks 3000` with the real policy found nothing. `map/quiet:ur,r:ZG@2.,O@0,O@0:0:6` had not ended after 200 s.

**Cost.** While a group has an absentee, a first write, or a read of a blank page, takes one more round trip. Not measured. No feature is needed: earlier builds read the same marks.
A reservation that one of them has left behind looks like a lost page until the sweep has met it. In an outage, that could make its group wait.
