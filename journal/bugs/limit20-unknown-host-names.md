# LIMIT20: under a domain that was not listed, a request acted on another bucket

**Found by** the review of 613619b0.

**How it showed.** A client in virtual-host style names a missing bucket, under a wildcard domain that `--s3-domain` does not give. Its PUT of `data/x` went to the bucket `data`. A marked test showed that.

**Cause.** A dotted name was read in path style unless it began with an existing bucket's name. [VHOST1](vhost1-virtual-host-taken-for-a-path.md) had rejected the exact rule for compatibility.

**Fix.** Every dotted name is refused unless it is an address, is covered by `--s3-domain`, or is the machine's own. The error names the flag. The Kubernetes file lists its Service's names.
That also ends [VHOST2](vhost2-bucket-shuts-out-a-host.md), and deletes the records of host names, and a round trip.

**Price.** An operator must list the clients' names before upgrading. Until then those clients get 400.

**Tests.** `internal/s3`: `AVirtualHostOfAMissingBucketActsOnNothingElse`, `PathStyleWorksUnderEveryNameThatCanMeanNothingElse`.
