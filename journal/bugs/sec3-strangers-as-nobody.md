# SEC3: requests with no signature read the private files of every client's root

**How it showed.** In a public bucket, an unsigned GET returned a 0600 file from a 0700 directory, if a squashed root had made them. Found by the review of 7fcd523.

**Cause.** The anonymous key acted as uid and gid 65534. So does a squashed root, which made strangers the owners of its files.

**Fix.** The key acts as 2³²-1, which Linux gives to no file. `access.decodeSealed` sets that whatever the record says, so a front-end of an existing cluster is safe as soon as it is upgraded.

**Test.** `internal/s3`: `StrangersDoNotOwnTheFilesOfASquashedRoot`. `internal/access`: `TheAnonymousKeyOfAnEarlierBuildOwnsNothing`.

**Cost.** None. The record's format is the same. A file that strangers could read only as its owner or group 65534 now needs read permission for others.
