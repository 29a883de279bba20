#!/usr/bin/env bash
# copies.sh FILES [flat|corpus]
#
# Times shoal replicate, restore and find on a project of so many empty files: all in one directory, or a thousand to each.
# The copies go to a second cluster. Both lie under $TMPDIR, which needs 2 GiB, and 1.5 GiB for each million files.
set -euo pipefail
cd "$(dirname "$0")/.."
files=$1 layout=${2-flat} tmp=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$tmp"' EXIT
go build -o "$tmp" ./cmd/shoal ./test/size
PATH=$tmp:$PATH
for site in first second; do
	shoal up --dir "$tmp/$site" --frontends 1 --base-port 0 >"$tmp/$site.log" 2>&1 &
	until [[ -f $tmp/$site/cluster.json ]]; do kill -0 $! && sleep 0.1; done
done
of() { jq -r "$2" "$tmp/$1/cluster.json"; }
AWS_ENDPOINT_URL=$(of second '.frontends[0].s3') AWS_ACCESS_KEY_ID=$(of second .access_key) AWS_SECRET_ACCESS_KEY=$(of second .secret_key)
export AWS_ENDPOINT_URL AWS_ACCESS_KEY_ID AWS_SECRET_ACCESS_KEY SHOAL_CLUSTER=$tmp/first/cluster.json

bucket=p
[[ $layout == flat ]] || bucket=bench-corpus-p
size -cluster "$SHOAL_CLUSTER" "-$layout" p -files "$files" >/dev/null 2>&1 &
until shoal du "/$bucket" >/dev/null 2>&1; do sleep 0.1; done
shoal project add "/$bucket" >/dev/null 2>&1 # It is quick while there is little to count.
wait $!

timed() { /usr/bin/time -f "$1: %e s, %U + %S s of CPU, %M KiB" "${@:2}"; }
copy() { timed "$1" shoal replicate run "/$bucket" s3://vault/p --keep 2; }
# request CURL_OPTION... reads paths, and makes a request for each.
request() {
	sed "s|.*|url = $(of first '.frontends[0].s3')&|" | curl --config - --fail --no-progress-meter --parallel --parallel-max 16 \
		--aws-sigv4 aws:amz:us-east-1:s3 -H x-amz-content-sha256:UNSIGNED-PAYLOAD -u "$(of first '.access_key + ":" + .secret_key')" "$@"
}

for _ in 1 2 3; do
	timed "find by name" shoal find "/$bucket" --type f >"$tmp/paths"
	timed "find by size" shoal find "/$bucket" --larger 1MiB
	timed "du --top" shoal du "/$bucket" --top 3 >/dev/null
done
copy "first copy"
copy "no change"
shuf --head-count 2100 "$tmp/paths" | split --lines 700 - "$tmp/chosen-"
for chosen in "$tmp"/chosen-*; do
	body=$(head -c 3072 /dev/urandom | base64 --wrap 0)
	{ head -n 400 "$chosen" && tail -n 300 "$chosen" | sed 's/$/-new/'; } | request -X PUT --data "$body"
	tail -n 300 "$chosen" | request -X DELETE
	copy "400 files replaced, 300 made and 300 deleted"
done
echo "/$bucket/one" | request -X PUT --data 1
copy "one new file"
timed verify shoal replicate verify s3://vault/p
timed restore shoal restore s3://vault/p "/$bucket" --cluster "$tmp/second/cluster.json"
cmp <(shoal find "/$bucket" --json | sed 's/,$//' | sort) <(shoal find "/$bucket" --json --cluster "$tmp/second/cluster.json" | sed 's/,$//' | sort)
echo "the restored tree has the same paths, sizes, owners and mtimes"
