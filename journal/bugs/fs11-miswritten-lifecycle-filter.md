# FS11: a lifecycle filter that was miswritten expired the whole bucket

**How it showed.** `<Filter>scratch/</Filter>`, `<Filter Prefix="scratch/"/>` and the like got 200, and were stored with an empty prefix. Found by the review of 7fcd523.

**Cause.** Unknown elements were refused in some places. But `encoding/xml` silently passes over text, attributes and elements inside a string.

**Fix.** The whole document is checked against a table of what each element may hold. Any other element, text or attribute is refused, and so is a second `Status` or `Days`. Rules that were stored before cannot be told from meant ones, and stay.

**Test.** `internal/s3`: `AMiswrittenFilterDoesNotSelectEverything`.

**Cost.** None but a second pass over the document.
