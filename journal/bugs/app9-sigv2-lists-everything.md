# APP9: a URL of SigV2 listed the whole bucket, and for any time

A lead of the review of 7fcd523. The second tester of the clients repeated it every time.

**How it showed.** Whoever was given a URL to list one prefix could take the prefix out. A URL could also be made to last for years.

**Cause.** SigV2 signs only a fixed list of parameters, and has an expiry but no date of signing.

**Fix.** Listings of buckets, objects, versions and uploads are refused with such a URL. So is any URL that expires over a week ahead, which is SigV4's limit. One that was made to last longer works only in its last week.

**Test.** `internal/s3`: `AURLOfVersion2ListsNothingAndLastsAWeekAtMost`. `test/clients/s3/boto3-defaults.sh` now expects the refusal.

**Cost.** boto3 must be told to use SigV4 for a URL that lists.
