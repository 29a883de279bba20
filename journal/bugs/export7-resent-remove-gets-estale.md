# EXPORT7: a resent REMOVE got ESTALE, and Linux removed a newer file

Found by the review of 613619b0. The reply to a REMOVE was lost, and its directory was moved out of the export and made again. The resent call got ESTALE, and Linux did the `unlink` again by its path.

**Cause.** The handle was checked against the export before anything looked for the call's id.

**Fix.** A change that is refused for that, by either of its directories, first looks for its receipt. The answer has no attributes from outside the export.

**Price.** One read for each such refusal. **Test.** `TestAResentChangeKeepsItsAnswerWhenItsDirectoryHasLeftTheExport` in `internal/nfs`.
