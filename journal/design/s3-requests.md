# What an S3 request costs, and when it counts

*2027-01-04. In force.* The S3 server stays on Go's `net/http`, and keeps requests cheap by caching signing keys and by trusting an access key for one second after reading it.
Before it replaces or removes anything, it checks that the client has not closed its connection.

[Users' features](s3-users.md) came later, and [a run of ceph/s3-tests](../runs/ceph-s3-tests.md) has the last score.

Commits: 4c8b37b built the server, and 6df54aa the leases on keys. b820afa and fab469f ended the endless PUT, and 4aed1eb changed the three answers.

**Cost.** The aim is 60,000 small PUTs a second, so the protocol must be small beside the metadata.

- Verifying a signature takes 2.0 µs and no allocation (`go test ./internal/s3/sigv4 -bench Verify`). A signing key is cached
  only once it has verified a valid signature, and each keeps a pool of keyed HMACs with scratch space.
- Responses are written by hand. encoding/xml reads only the three request documents, each of which stands for much more work.
- In a front-end's CPU profile under `shoal bench creates --protocol s3 --writers 500`, on a busy machine, package s3 with
  authentication took 7%, net/http around it 16%, and `fs.Put` 28%; the rest was the fabric's goroutines and the runtime.
  Under `bench read --patterns samples` s3 took about 5%. A hand-made HTTP server would be the next step, for a sixth at most.

**Keys.** Reading the access key for each request would add a round trip to all of them. But it cannot simply be cached, since front-ends cannot be told of a
revocation. So a key that has been read is trusted for one second, counted from the start of the read, and `Revoke` waits for that lease to run out.
When half the second has passed, one request reads the key again while the others go on. Unknown ids are not remembered: they cost a read each, but no memory, and
a new key works at once.

**Dropping requests.** A request whose client has given up must not be carried out.
The first idea was to ask whether the peer has closed only when a request looks old. But a request
that a partition held in the client's socket arrives young, with its FIN behind it. So every request that replaces or removes
anything makes the check, which costs one system call. The price is that a client which half-closes after its request gets no answer.

**Subresources.** A list of S3's unsupported subresources would go stale, and then `DELETE /bucket?novelty` would delete the
bucket. Instead, any query parameter without a value is taken to name an operation, unless it is a known argument. An unknown operation is refused.

**What the tests found.**

- With every drive's host full, a PUT waited for ever: `cell` retried a write to a fresh page without end. A page has three copies, or members. If the first
  refuses for lack of space, it has certainly not applied the swap, so that is now `ErrFull`, and the client gets 507. If only
  the second or third member is full, the swap is under way and would have to wait, so every member now finds room for a
  page before its first write.
- ceph/s3-tests went from 238 to 246 passes. Seven came from three answers changed to its liking: `InvalidPart` for a
  part number beyond the last, the `-N` on a composite checksum in GetObjectAttributes, and an unencoded `Prefix` in
  ListObjects, which botocore does not decode. The eighth needed the suite to run serially. The rest are in `docs/s3.md`.
