# APP11: a condition tested guesses at the MD5 of a file that its caller could not read

A lead of the review of 7fcd523. The second tester of the clients repeated it every time, through a symbolic link and on the file's own key.

**How it showed.** A user made a link to a file of mode 0600, and sent a PUT or a DELETE of the link with `If-Match`. The answer told whether the guess was right, and only the link was harmed.

**Cause.** Listings hid the MD5 from such a caller, and conditions did not.

**Fix.** A condition is judged by the ETag that a listing would give its caller.

**Test.** `internal/s3`: `AConditionTestsNoGuessAtAFileThatCannotBeRead`.

**Cost.** None.
