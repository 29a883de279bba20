#!/bin/bash
# Times `shoal import` into a local cluster on /dev/shm, rclone if it is installed, and searches of all that has been imported.
#
#   scripts/import.sh SHOAL [FILES [PATTERN]]
#
# It leaves out the trials whose names match PATTERN. If $SOURCES names a directory, the sources are kept there for the next run.
# Each importer has four cores of its own, and the cluster has the rest. Needs 16 cores, 30 GB, jq, Python and GNU time.
set -euo pipefail

shoal=$(realpath "$1") files=${2:-200000} unwanted=${3:-^$}
dir=$(mktemp -d /dev/shm/shoal-import.XXXXXX)
taskset -c "8-$(($(nproc) - 1))" "$shoal" up --dir "$dir/cluster" --base-port 0 --drive-size 8GiB >"$dir/log" 2>&1 &
cluster=$!
trap 'kill $cluster; wait; rm -rf "$dir"' EXIT
export SHOAL_CLUSTER=$dir/cluster/cluster.json

sources=${SOURCES:-$dir/sources}
[[ -d $sources ]] || python3 - "$sources" "$files" <<'PYTHON'
import os, sys
top, files = sys.argv[1], int(sys.argv[2])
block = os.urandom(1 << 20)
for name, count, each, size in [("small", files, 1000, 4096), ("tenth", files // 10, 1000, 4096), ("flat", files // 2, files, 4096),
                                ("bushy", files // 4, 10, 4096), ("samples", files // 20, 1000, 150_000), ("large", 4, 4, 512 << 20)]:
    for i in range(count):
        if i % each == 0:
            os.makedirs(f"{top}/{name}/{i // each}")
        with open(f"{top}/{name}/{i // each}/{i}", "wb") as f:
            for at in range(0, size, len(block)):
                f.write(block[: size - at])
PYTHON
for _ in {1..60}; do "$shoal" status >/dev/null 2>&1 && break || sleep 1; done

AWS_ENDPOINT_URL=$(jq -er '.frontends[0].s3' "$SHOAL_CLUSTER")
AWS_ACCESS_KEY_ID=$(jq -er .access_key "$SHOAL_CLUSTER")
AWS_SECRET_ACCESS_KEY=$(jq -er .secret_key "$SHOAL_CLUSTER")
export AWS_ENDPOINT_URL AWS_ACCESS_KEY_ID AWS_SECRET_ACCESS_KEY
unset AWS_ENDPOINT_URL_S3 AWS_SESSION_TOKEN # They would belong to another store.

# timed NAME CORES COMMAND...
timed() {
	[[ ! $1 =~ $unwanted ]] || return 0
	/usr/bin/time -o "$dir/$1.time" -f '%e s, cpu %U+%S, %M KiB' taskset -c "$2" "${@:3}" >"$dir/$1.out" 2>"$dir/$1.err" || tail -n 2 "$dir/$1.err"
	echo "$1: $(<"$dir/$1.time"); $(tail -n 1 "$dir/$1.out")"
}

for name in tenth small flat bushy samples large; do
	timed "$name" 0-3 "$shoal" import "$sources/$name" "/$name"
done
timed unchanged 0-3 "$shoal" import "$sources/small" /small
timed verify 0-3 "$shoal" import "$sources/small" /small --verify
for name in small flat bushy; do
	timed "$name-1of2" 0-3 "$shoal" import "$sources/$name" "/$name-2" --part 1/2 &
	timed "$name-2of2" 4-7 "$shoal" import "$sources/$name" "/$name-2" --part 2/2
	wait $!
done
for name in "" flat bushy; do
	timed "find-name-${name:-all}" 0-3 "$shoal" find "/$name" --name '*777'
	timed "find-size-${name:-all}" 0-3 "$shoal" find "/$name" --larger 1GiB
done
timed du-top 0-3 "$shoal" du --top 3 /
for name in tenth large; do
	timed "bucket-$name" 0-3 "$shoal" import "s3://$name" "/$name-of-s3"
done
timed bucket-verify 0-3 "$shoal" import s3://large /large-of-s3 --verify
if command -v rclone >/dev/null; then
	unset AWS_CA_BUNDLE # Plain HTTP needs none, and Debian's rclone does not start with one.
	export RCLONE_CONFIG=/dev/null RCLONE_S3_PROVIDER=Other RCLONE_S3_ENDPOINT=$AWS_ENDPOINT_URL RCLONE_S3_ENV_AUTH=false
	export RCLONE_S3_ACCESS_KEY_ID=$AWS_ACCESS_KEY_ID RCLONE_S3_SECRET_ACCESS_KEY=$AWS_SECRET_ACCESS_KEY
	for name in tenth large; do
		timed "rclone-$name" 0-3 rclone copy --transfers 32 "$sources/$name" ":s3:$name-by-rclone"
	done
fi
