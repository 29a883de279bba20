# FULL3: status said `SPACE_LOW` while writes were being refused

**How it showed.** `TestStatusWhenFullWithAnEnclosureDead` failed once, in a run of CI on an overloaded machine. All eight writers had been refused, and status said that data space was 99% full, as a notice.

**Cause.** Status called a cluster full from 99%. That one had 1.08% free, which is two segments, for three front-ends. Each front-end writes into a segment of its own, so one of them could write nothing.
The two had probably just been cleaned: in 2 of 14 further runs, one segment was free when status looked.

**Fix.** From 90%, status also says `SPACE_FULL` if there is less room than a segment for each front-end. The fault test is unchanged.

**Test.** `internal/admin`: `Verdicts`, in its case "some front-ends can get no segment".

**Cost.** A small cluster is called degraded a little sooner. In a large one, 1% is far more than those segments.
