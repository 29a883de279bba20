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

That left three cases, which [the last section](#notes-beside-the-commit) ends. A receipt lasts two minutes. It was not found once its directory had been renamed or removed.
And a repeated CompleteMultipartUpload got 404 if its object had changed.

## CLEAT1: told of another call's success

The tester of the fixes of S3 gave two conditional copies one invocation id, and lost the second's first attempt. Its retry got 200, and nothing was copied.
SOCKET1's fix had left only the source's name in a copy's receipt. No receipt covered the condition or the metadata, so a PUT and a DELETE had the same fault.

**Fix.** Every receipt covers the headers of its conditions, source, user metadata and tags. **Test.** `internal/s3`: `ARetryIsNotToldOfAnotherCallWithTheSameID`.

**Left.** Two calls that agree in their id and in all of those count as one. No SDK is known to give two such calls one id.

## CLEAT3: the retry left the directories

The same tester killed a front-end during conditional DELETEs. The retries got 204, and a mount still showed the keys' implied directories. A retry that found its receipt returned at once, though the first attempt had not pruned.

**Fix.** It now finishes the pruning, as a retry with no condition does. **Test.** `internal/s3`: `ARetryPrunesWhatItsFirstAttemptHasLeft`.

**Left.** If the key ends in a slash, and the first attempt had only taken its mark, the empty directory stays. That was only read.

## Notes beside the commit

The review of 25d8cf4e proposed to keep the receipts among the attempts' records, and to give 409 to a retry that cannot tell.

| Option | Verdict |
|---|---|
| The receipt itself among the attempts' records | By reading `txn/claim.go`: a claim places its other leaves first, so every conditional change would take a third swap in series, and hold a hot key for longer. All would share the root's leaves too |
| 409 for every retry that fails its condition and finds no receipt | Free, and never wrong. But a loser that is retried after a 503 is common, and programs that catch only 412 would break |
| The old name of a directory remembers it, and receipts last an hour | No trips. But every removed directory's tombstone would last an hour |
| A note that is written before the commit, and says where the receipt will be | Chosen, and the only one built |

**Fix.** While a numbered, conditional change checks its watches, it stores a note under its receipt, with its directory and the time (`fs/request_attemptreceipt.go`). Notes last an hour, and lie in the shared lanes, whose leaves are there already.
A retry looks for the receipt in the note's directory, wherever that is now. With no note, or a young one and no receipt, it knows that nothing was changed. With an old one and no receipt, a refusal becomes `409 ConditionalRequestConflict`.
An attempt that fails its condition writes no note, so losers still get 412. A numbered completion now has a receipt too. Notes have the form of a tombstone, so they need no feature.

The search along the key's path stays, for attempts that had no room for a note, or were served by 25d8cf4e.

**Price.** No round trip, and one swap beside the others: by `TestAReceiptTakesNoMoreRoundTrips` in `test/costs`, a PUT takes 29 ops in place of 26, and a DELETE 30 in place of 27.
Each such change leaves a record of about 50 bytes for an hour. Unconditional PUTs and DELETEs pay nothing.

**Tests.** `internal/s3`: `ARetryIsToldOfItsChangeInADirectoryThatHasBeenRenamed`, `ARetryIsToldOfItsCompletionThoughTheObjectHasBeenReplaced`. `internal/fs`: `ALateRetryIsNotToldThatItHasLost`, `ARetryKnowsWhetherItsFirstAttemptHasWon`.

**Left.** A retry that comes over an hour after its attempt is judged afresh, and so is one whose attempt was made while metadata was over 95% full, or over two minutes ago while it is over 80% full, if its receipt cannot be found. One whose condition holds again after its receipt has gone makes the change again.
