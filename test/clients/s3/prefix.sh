# The key that docs/s3.md makes reaches only its prefix, and only until it expires.
export SHOAL_CLUSTER=$CLUSTER
s3() { aws --endpoint-url "$S3_A" s3 "$@"; }
as_alice() { env "${key[@]}" aws --endpoint-url "$S3_B" s3 "$@"; }
refused() {
	if "$@" 2>refusal; then exit 1; fi
	grep -E 'AccessDenied|InvalidAccessKeyId|403' refusal
}

"$SHOAL" mkdir /vision --uid 1001 --gid 1001
echo notes >notes
s3 cp notes s3://vision/bob/notes
mapfile -t key < <("$REPO/test/clients/follow" "$REPO/docs/s3.md" prefix | grep -o 'AWS_[A-Z_]*=[^ ]*')

as_alice cp notes s3://vision/alice/notes
[[ $(as_alice ls s3://vision/alice/) == *' notes' ]]
refused as_alice ls s3://vision/
refused as_alice cp s3://vision/bob/notes s3://vision/alice/copy
refused as_alice cp notes s3://vision/bob/more

"$SHOAL" key expire alice 1s
sleep 2
refused as_alice ls s3://vision/alice/
