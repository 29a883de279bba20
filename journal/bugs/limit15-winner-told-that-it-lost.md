# LIMIT15: the winner of a conditional write was told by its retry that it had lost

**Found by** the review of 613619b0.

**How it showed.** One reply was lost, and boto3 retried. A PUT with `If-None-Match` or `If-Match` got 412, although the key had its body. A DELETE with `If-Match` got 404.

**Cause.** A retry judged its condition afresh.

**Fix.** A numbered, conditional change leaves a receipt on its key, in the form that NFS's calls use, so no format changes. It is a hash of the access key, the call's id, the target and the ETag to store.
A retry looks for it before the condition, and succeeds without a change. A first attempt never looks, since a client may use one id for several calls.

**Price.** As over NFS, a key with many recent changes puts its older receipts into records of their own, which is one more record for each such change.

**Test.** `internal/s3`: `ARetryIsToldThatItsConditionalChangeHasBeenMade`.

## SOCKET1, and directories that have gone

The tester of the clients dropped one answer, and boto3's retry still lost in six ways. The first fix had also left the conditional DELETE of a directory's last key.

| The retry lost if | Cause | Fix |
|---|---|---|
| A copy's source had changed or gone, the copy had filled the quota, or it was a clone with a random ETag | The source was judged first, and the receipt covered the ETag | A copy's receipt covers the source's name, and is sought before all else |
| The key's directory had been pruned | The receipt is in that directory's tombstone | `RecallAttempt` also follows the path through the record of pruned directories |
| The key ends in a slash | It has no entry, and so got no receipt | Its receipt is a record beside the bucket |

**Price.** A conditional retry reads its path once more, and a copy's twice. A copy's retry gets no ETag if the copy has since been replaced or written.

**Tests.** `internal/s3`: `ARetryFindsItsReceiptInADirectoryThatHasBeenPruned`, `ARetryIsToldThatItHasChangedADirectorysOwnKey`, `ARetryIsToldOfItsCopyWhateverHasBecomeOfTheSource`.

**Left.** A receipt lasts for two minutes. It is not found once its directory has been renamed, or removed by a mount (`ARetryIsToldOfItsChangeInADirectoryThatHasBeenRenamed` is marked).
Nor is it if the pruning left no record: when metadata is short, the directory was ever a key itself, or it has been pruned over 16 times since. That was only read.
A record beside the bucket for every conditional change would end all but the two minutes. It was not built, since all of a bucket's writers would share its leaves.
A repeated CompleteMultipartUpload gets 404 if its object has been replaced, renamed or appended to.

## CLEAT1: told of another call's success

The tester of the fixes of S3 gave two conditional copies one invocation id, and lost the second's first attempt. Its retry got 200, and nothing was copied.
SOCKET1's fix had left only the source's name in a copy's receipt. No receipt covered the condition or the metadata, so a PUT and a DELETE had the same fault.

**Fix.** Every receipt covers the headers of its conditions, source, user metadata and tags. **Test.** `internal/s3`: `ARetryIsNotToldOfAnotherCallWithTheSameID`.

**Left.** Two calls that agree in their id and in all of those count as one. No SDK is known to give two such calls one id.

## CLEAT3: the retry left the directories

The same tester killed a front-end during conditional DELETEs. The retries got 204, and a mount still showed the keys' implied directories. A retry that found its receipt returned at once, though the first attempt had not pruned.

**Fix.** It now finishes the pruning, as a retry with no condition does. **Test.** `internal/s3`: `ARetryPrunesWhatItsFirstAttemptHasLeft`.

**Left.** If the key ends in a slash, and the first attempt had only taken its mark, the empty directory stays. That was only read.
