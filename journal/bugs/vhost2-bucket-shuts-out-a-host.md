# VHOST2: a new bucket shut out the clients of a host name

**How it showed.** Clients use `storage.lab.test` in path style, and `--s3-domain` does not give it. Any key that may create buckets makes one called `storage`, through another address.
Every request to that host then gets 400.

**Cause.** [VHOST1](vhost1-virtual-host-taken-for-a-path.md)'s fix refuses a host that may name an existing bucket. CreateBucket protected only the host by which it was itself sent.

**Options.** A request that could mean either must stay refused, so only the bucket can give way.

| | Verdict |
|---|---|
| Count only buckets that the caller owns or was granted by name | A virtual host of anybody else's bucket would go astray again |
| Read a host in path style if it was in use before the bucket was made | Any key could use the host of a future bucket first, and turn others' refusals into wrong answers |
| Have each front-end remember its hosts, and refuse such buckets | Another front-end, or a restarted one, would make the bucket |
| Record the hosts in the tree, and refuse such buckets | Chosen. A false record only keeps a name from being used, until its key is revoked |

**Fix.** After a request on a bucket has succeeded under an unlisted name, its front-end adds the name to a record of the access key. A record holds the newest few names, so no key can
fill the tree or push out another's. CreateBucket scans the records.

**Cost.** One commit for each key and unlisted name in a front-end's session, and one more round trip for CreateBucket.

**Tests.** `internal/s3`: `ANewBucketCannotShutOutAHostNameInUse`, `OnlyAHostThatWasServedInPathStyleKeepsItsName`. `internal/access`: `AKeysHostNames...`.

**Left.** The bucket may be older than the name's first use by a key, or be made over NFS by somebody who may write in the root. `mkdir` is not refused for the sake of S3.
VHOST1's proof applies then, with the bucket present. `ADirectoryMadeOverNFSCannotShutOutAHostName` is marked.

**Later.** [Every unknown name is now refused](limit20-unknown-host-names.md), so no bucket decides whether a name works. The records and these tests have gone.
