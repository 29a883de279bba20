# CLIENT4: one name that XML cannot carry made a listing skip other keys, or never end

**How it showed.** With one name that has a control character, `rclone lsf` showed 1,000 of 1,500 files. With 1,001 names in Latin-1 it never ended. Found by the review of 7fcd523.

**Cause.** Such bytes become U+FFFD, in `NextMarker` too, and the client went on from that other name.

**Fix.** A page of keys, versions or uploads that has a successor ends on a name that is exact. If it has none, the listing is refused, and told to use `encoding-type=url`. [The backup recipe](../../docs/backup.md) now asks for that encoding.

**Test.** `internal/s3`: `APageNeverEndsOnANameThatXMLAlters`. The case above was run again with rclone.

**Cost.** Such a page is shorter.
