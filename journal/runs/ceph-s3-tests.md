# ceph/s3-tests

Run once by hand, on build 8f0ae7b, which lacked tags, lifecycle rules and shared buckets. That was with boto3 1.43, with three keys of different uids that each have `*=read-write`, and a
new bucket prefix for each test. **246 of 262 pass (93.9%).**

The selection is `test_s3.py` and `test_headers.py`, less the tests whose names match this pattern of unsupported features:

    acl|policy|policies|version|lifecycle|cors|post_object|sse_|encrypt|_enc$|_enc_|object_lock|logging|tagging|_tags|
    public|ownership|bucket_owner|object_writer|restore_|read_through|torrent|delete_marker|_aws2|_tenant|usage|
    unordered|head_extended|access_bucket|_current_|anon_put_write|objects_anonymous$|
    ^test_object_raw_get(_bucket_gone|_object_gone)?$|list_buckets_anonymous|delete_key_bucket_gone

That leaves 275, of which one skips itself. Twelve more turned out to set or read an ACL along the way, and stop at its
`NotImplemented`; counting them as failures, the score is 246 of 274 (89.8%). They are `100_continue`,
`bucket_create_special_key_names`, `bucket_list_return_data`, `list_multipart_upload_owner`,
`object_copy_not_owned_object_bucket`, three `object_raw_authenticated*` and four `object_raw_get_x_amz_expires_*`.

| The other 16 failures | Reason |
|---|---|
| `bucket_list{,v2}_delimiter_basic` | They store both `foo/bar` and `foo/bar/xyzzy` |
| `bucket_list{,v2}_delimiter_prefix_ends_with_delimiter`, `bucket_list_delimiter_not_skip_special` | They give content to a key that ends in `/` |
| `object_copy_not_owned_bucket` | It expects another user's bucket to be unreadable. Here that user has a grant on `*`, and the bucket has mode 0755 |
| `multipart_resend_first_finishes_last` | It lists part 1 twice in its completion, and gets `InvalidPartOrder` |
| `{bucket,object}_create_bad_expect_mismatch` | net/http answers `Expect: 200` with 417; the tests want it ignored |
| `{bucket,object}_create_bad_authorization_{empty,none}`, `object_create_bad_contentlength_none` | boto3 puts back the header that the test removed, so the request is valid. The suite marks them as failing on Ceph too |
| `object_set_get_unicode_metadata` | boto3 sends UTF-8 and reads the same bytes back as Latin-1. Marked as failing on Ceph too |
| `object_read_unreadable` | It wants 400 for a missing key with a control character, and gets 404. Marked as failing on Ceph too |
