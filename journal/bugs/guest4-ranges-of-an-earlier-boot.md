# GUEST4: ranges that were locked before a reboot were never released

Found by a tester of the clients, with raw NLM calls and the real `sm-notify`.

**How it showed.** A client rebooted, and locked part of a file before its report had arrived. A range from before the crash stayed locked, with nobody to release it.

**Cause.** Linux numbers its owners from 0 at each boot. The new lock joined the dead owner's record, and gave all its ranges the new boot's number. The report then spared them.

**Fix.** A lock of a later boot replaces what its owner's number held (`lock/lock.go`). In the other direction, a waiter of an earlier boot is not granted into the record of a later one. That gave the living owner's ranges the old number, and the report then released them.

**Test.** `internal/lock`: `AnOwnerInheritsNothingFromItsNamesakeOfAnEarlierBoot`.

**Cost.** A waiter's claim reads its owner's record. Not measured.
