# A lab follows docs/backup.md: it copies a project to a second cluster, loses the first, and trains on from the second.
follow() { "$REPO/test/clients/follow" "$REPO/docs/backup.md" "$@"; }
train() { OMP_NUM_THREADS=1 /usr/bin/python3 "$REPO/examples/train.py" "$@"; }

trap 'kill $(jobs -p) 2>/dev/null || true; wait' EXIT
start() {
	"$SHOAL" up --dir "$1" --frontends 1 --drive-size 256MiB --buffer-size 32MiB --base-port 0 >"$1.log" 2>&1 &
	until [[ -f $1/cluster.json ]]; do kill -0 $! && sleep 0.1; done
}
s3_of() { jq -r '.frontends[0].s3' "$1/cluster.json"; }
start second
start first
first=$!

export SHOAL_CLUSTER=first/cluster.json
"$SHOAL" mkdir /vision --uid 1000 --gid 1000 --mode 750
"$SHOAL" project add /vision --quota 1GiB
"$SHOAL" key create trainer --uid 1000 --gid 1000 --grant vision=read-write >keys
(set -a && source keys && train s3://vision --endpoint "$(s3_of first)" --steps 20)

SHOAL_CLUSTER=second/cluster.json follow second-site >keys
set -a && source keys && set +a
AWS_ENDPOINT_URL=$(s3_of second) && export AWS_ENDPOINT_URL
follow copy verify schedule

kill $first
wait $first || true
rm -r first

export SHOAL_CLUSTER=second/cluster.json
follow recover one-path >recovered
set -a && source <(grep '^AWS_' recovered) && set +a
train s3://vision --endpoint "$(s3_of second)" --steps 40 >resumed
grep 'starting after step 20' resumed
train local --steps 40
aws --endpoint-url "$(s3_of second)" s3 sync --quiet s3://vision fetched
diff -r local fetched
