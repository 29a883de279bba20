# KELP3: a conditional CompleteMultipartUpload that was repeated early got 412 for its own object

Found by a tester of S3, with no fault.

**How it showed.** One completion with `If-None-Match: *` was sent through two front-ends at once. One copy got 412, 25 times of 25.

**Cause.** The condition was judged before the copy saw that its upload had been completed.

**Fix.** A completion whose condition fails looks whether the key holds the object of its own upload, and is then answered as a repetition.

**Test.** `internal/fs`: `ARepeatedCompletionDoesNotFailItsConditionForItsOwnObject`.

**Cost.** Two more reads before such a 412.
