# KNOWN12: `If-None-Match: *` destroyed a symbolic link

**How it showed.** A PUT "only if absent" replaced `latest -> step-100`, an absolute link, or a link that was held as a lock. Found by the first audit, and again by the review of 7fcd523.

**Cause.** A condition was shown nothing unless the name led to a file in the bucket, and so agreed. A DELETE with `If-Match` removed such a link in the same way.

**Fix.** `judgeSlot` refuses a conditional change with `409 KeyIsNotAnObject` if the name is taken by something that is no object.

**Test.** `internal/s3`: `AConditionNeverLetsWhatItCannotSeeBeDestroyed`.

**Cost.** None.
