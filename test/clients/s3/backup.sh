# A lab follows docs/backup.md: it copies a project to a second cluster, loses the first, and trains on from the second.
follow() { "$REPO/test/clients/follow" "$REPO/docs/backup.md" "$@"; }
train() { OMP_NUM_THREADS=1 /usr/bin/python3 "$REPO/examples/train.py" "$@"; }

# The suite's cluster is the second site, since this check may kill only its own.
"$SHOAL" up --dir first --frontends 1 --drive-size 256MiB --buffer-size 32MiB --base-port 0 >up.log 2>&1 &
trap 'kill $! 2>/dev/null || true; wait' EXIT
until [[ -f first/cluster.json ]]; do kill -0 $! && sleep 0.1; done

export SHOAL_CLUSTER=first/cluster.json
"$SHOAL" mkdir /vision --uid 1000 --gid 1000 --mode 750
"$SHOAL" project add /vision --quota 1GiB
"$SHOAL" key create trainer --uid 1000 --gid 1000 --grant vision=read-write >keys
(set -a && source keys && train s3://vision --endpoint "$(jq -r '.frontends[0].s3' first/cluster.json)" --steps 20)

SHOAL_CLUSTER=$CLUSTER follow second-site >keys
set -a && source keys && set +a
export AWS_ENDPOINT_URL=$S3_A
follow copy verify schedule

kill $! && wait && rm -r first

export SHOAL_CLUSTER=$CLUSTER
follow recover one-path >recovered
set -a && source <(grep '^AWS_' recovered) && set +a
train s3://vision --endpoint "$S3_B" --steps 40 >resumed
grep 'starting after step 20' resumed
train local --steps 40
aws --endpoint-url "$S3_A" s3 sync --quiet s3://vision fetched
diff -r local fetched
