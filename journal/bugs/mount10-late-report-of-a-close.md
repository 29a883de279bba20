# MOUNT10: a closed file's lock was held against its own machine, and OFD ranges could stay held

**How it showed.** While page faults filled the kernel's 64 background requests, `flock(LOCK_NB)` after a `close` got EAGAIN. And 20 OFD ranges of 20 stayed locked after their files had been closed. Found by the review of 7fcd523.

**Cause.** The report of a last close queues behind those requests. Meanwhile a new open file can get the old one's address, and so its owner number. It took over the holding, which the old one's report then left alone.

**Fix.** A holding remembers which open file each range was taken through, and a last close releases those. A request that is denied for a lock of this mount, whose file has had a `close` in the last 10 s, waits for the report while the kernel has a backlog, and 50 ms more.

**Test.** `test/mount`: `ALateReportOfACloseIsWaitedFor` and `AnOwnersNumberMayPassToAnotherOpenFile`. The two cases above were run again on a real mount.

**Cost.** Such a denial takes 50 ms, or up to 10 s beside a backlog, if the close was not the last.
