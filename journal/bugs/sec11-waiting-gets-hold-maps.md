# SEC11: GETs that waited for the budget held their file's map, for which nobody paid

**How it showed.** 10,000 connections each sent one GET of a file with 4,096 extents, and read nothing. The front-end passed 3 GiB in 10 s. Found by the review of 7fcd523.

**Cause.** `getObject` mapped the first window, some 300 KiB, and only then waited for the share of downloads.

**Fix.** It pays as soon as it knows the length. If that needs a wait, it gives up the lookup, waits with nothing, and looks the key up again.

**Test.** `internal/s3`: `ADownloadThatWaitsHoldsNothingOfItsObject`. The attack above was run again, and stayed within 1.5 GiB.

**Cost.** A second lookup, only for a download that has had to wait.
