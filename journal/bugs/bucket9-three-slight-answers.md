# BUCKET9, KIN7, PUB6: two dates of expiry were wrong, an aborted upload listed as empty, and the top of a grant got 403

**Found by** the review of 613619b0.

| | How it showed | Cause | Fix |
|---|---|---|---|
| BUCKET9 | A link's `x-amz-expiration` went by the link's key. `x-amz-abort-date` gave 30 days, though every upload ends after 7 | The forecast had neither the file's own key nor that bound | It has both |
| KIN7 | ListParts beside an abort got 200 and no parts | The upload was found only before the scan | It is found afterwards too, and so it is if a completion misses a part |
| PUB6 | With a grant of `team/alice/`, rclone got 403 for `team/alice` | It first asks whether `alice` is a file, and that key is outside the grant | That HEAD gets 404 if there is no such object |

**Tests.** `internal/s3`: `DatesOfExpiryAreThoseAtWhichAKeyOrAnUploadGoes`, `TheTopOfAGrantIsFoundToBeNoFile`. `test/projects`: `AListingOfPartsBesideAnAbortIsWholeOrFails`.
