# VHOST1: a virtual-hosted request to an unconfigured domain acted on another bucket

**How it showed.** With `Host: BUCKET.localhost` and no `--s3-domain`, a listing got the list of buckets. The AWS CLI took that for no keys, and `aws s3 sync --delete` emptied the local directory.
A PUT of `data/x` went into the bucket `data`, and a DELETE of the key `x` removed the bucket `x`.

**Cause.** Any host outside the configured domains was read in path style.

**Options.**

| | Verdict |
|---|---|
| Refuse every host name that is not configured | Exact, but it stops everybody who reaches a front-end by name today |
| Serve the request as virtual-hosted if its host begins with a bucket's name | Whoever made a bucket called `s3` would receive what others send to `s3.example.com` |
| Refuse it in that case | Chosen. It never guesses |
| Remember for a second that a host names no bucket | A request just after CreateBucket would go astray |

**Fix.** `refuseAmbiguousHost` looks up every prefix of such a host that ends at a dot, since buckets' names have dots too. The error gives the flag for either meaning.
CreateBucket refuses to make the bucket that would shut out the host name by which it was sent.
[The table of fields](field1-ignored-fields.md) also refuses a listing's parameters on `GET /`, and an `x-id` that names another operation.

**Cost.** One more round trip for each request whose host has a dot, is no IP address, and is not given to `--s3-domain`. It reads the root's leaf. Others pay nothing.

**Tests.** `internal/s3`: `AVirtualHostOutsideTheDomainsActsOnNothingElse`, `AVirtualHostOfAMissingBucketIsRefusedIfItsQueryShowsIt`, `PathStyleWorksUnderAnyHostName`.

## A missing bucket

A virtual host reaches a front-end only if its name resolves. Names under `localhost` do with no set-up at all, so a first try of an SDK against `shoal up` could still go astray.
Those are now refused whether or not the bucket exists, unless `--s3-domain` covers them (`AMissingBucketUnderLocalhostActsOnNothingElse`). Any other case takes a wildcard in DNS.

| For the others | Verdict |
|---|---|
| Refuse every dotted name that is not configured, always or once any is | Exact. But the released manual tells operators to spread clients with a DNS name, and asks for no flag. Each such client would get 400 from the first upgraded front-end on |
| Ask DNS whether a random sibling of the name resolves | A guess, since clients may have another resolver. It also lets clients choose what a front-end looks up |
| Trust the exact names in the S3 certificate, and refuse those under its wildcards | A company's wildcard certificate is usual with path style, and an exact name can be a bucket's |
| Serve a name only once a request has shown it to be an endpoint, as a listing of `/bucket` does | A client that only gets and puts never shows that |

The refusal has a price of its own: [VHOST2](vhost2-bucket-shuts-out-a-host.md).

## Proof that the rest cannot be fixed

There is a bucket `data`, no bucket `storage`, and no `--s3-domain`.

1. A client has the endpoint `storage.lab.test`, in path style, and puts the key `x` in the bucket `data`. That must succeed, as it did in the last release.
2. A client has the endpoint `lab.test`, in virtual-host style, and puts the key `data/x` in the bucket `storage`. That must fail with `NoSuchBucket`.

Both send `PUT /data/x` with `Host: storage.lab.test`. A signature of version 4 covers only that path and that host, so the bytes are the same, and so is the cluster's state.
Only an operator can say which names are endpoints, and `--s3-domain lab.test` does. `AVirtualHostOfAMissingBucketActsOnNothingElse` is marked, and plays the second run.

That proof takes for granted that the first run must succeed. [It is now refused too](limit20-unknown-host-names.md), and the test is no longer marked.
