#!/bin/bash
# Checks the dashboard of a large cluster in a browser, and saves pictures of it.
#
#   scripts/dashboard.sh [OUT [FRONTENDS [ENCLOSURES]]]
#
# The defaults are dashboard-results, 80 and 24. It loads the cluster with `bench train`
# and with clients at several loopback addresses, and then kills a front-end and a server.
# The status is 1 if the browser complains, or a page lacks what it should show.
# Needs Go, Chromium, curl and jq, and about 10 GB in /dev/shm.
set -euo pipefail

out=${1:-dashboard-results} frontends=${2:-80} enclosures=${3:-24}
mkdir -p "$out"
out=$(cd "$out" && pwd)
dir=$(mktemp -d -p /dev/shm)
shoal=$dir/shoal
export SHOAL_CLUSTER=$dir/cluster/cluster.json
trap 'kill $(jobs -p) 2>/dev/null; wait; rm -rf "$dir"' EXIT

die() { echo "dashboard.sh: $*" >&2; exit 1; }
field() { jq -r "$1" "$SHOAL_CLUSTER"; }

# browse ARGUMENT... opens the first front-end's dashboard.
browse() {
	chromium --headless --no-sandbox --user-data-dir="$dir/browser" --disable-background-networking --hide-scrollbars \
		--enable-logging=stderr --virtual-time-budget=3000 "$@" "$(field '.frontends[0].admin')" 2>"$dir/browser.log"
	! grep :CONSOLE "$dir/browser.log" >&2 || die "the browser complains"
}

# expect NAME TEXT... waits until the page has every text, and then saves NAME.png.
expect() {
	local name=$1 text lacking
	shift
	for _ in {1..10}; do
		browse --dump-dom >"$out/$name.html"
		lacking=
		for text; do grep -qF "$text" "$out/$name.html" || lacking=$text; done
		if [[ -z $lacking ]]; then
			browse --window-size=1400,1900 --screenshot="$out/$name.png"
			return
		fi
	done
	die "$out/$name.html lacks '$lacking'"
}

# job NAME UID SIZE HOST... has each host of 127.0.1.0/24 write an object over and over, under a key of the job's.
job() {
	local name=$1 uid=$2 size=$3 host key
	shift 3
	key=$("$shoal" key create "$name" --uid "$uid" --gid "$uid" --grant "$name=read-write" --json | jq -r '.id + ":" + .secret')
	"$shoal" mkdir "/$name" --uid "$uid" --gid "$uid"
	"$shoal" project add "/$name" >/dev/null
	head -c "$size" /dev/urandom >"$dir/$name"
	for host; do
		curl -s -o /dev/null --rate 4/s --interface "127.0.1.$host" --aws-sigv4 aws:amz:us-east-1:s3 --user "$key" \
			-H 'x-amz-content-sha256: UNSIGNED-PAYLOAD' -T "$dir/$name" "$(field ".frontends[$host % $((frontends - 1))].s3")/$name/$host?x-turn=[1-9999]" >/dev/null &
	done
}

go build -C "$(dirname "$0")/.." -o "$shoal" ./cmd/shoal
"$shoal" up --dir "$dir/cluster" --base-port 0 --frontends "$frontends" --enclosures "$enclosures" --drive-size 256MiB >"$out/up.log" 2>&1 &
up=$!
until [[ -e $SHOAL_CLUSTER ]]; do
	kill -0 $up 2>/dev/null || die "the cluster did not start; see $out/up.log"
	sleep 0.5
done

job pretraining 1000 2M 1 2 3 4
job evaluation 1001 100K 5 6 7 8 9 10
"$shoal" bench train --size 512MiB --writers 200 --rounds 1000 --interval 3s >"$out/bench.log" 2>&1 &
sleep 25

expect healthy '<title>Shoal: healthy' '<canvas' ">fe$((frontends - 1))<" "enc$((enclosures - 1))/drive2: up" 127.0.1.1 ">pretraining<" ">/pretraining<" "the drives to store data"
browse --window-size=500,2600 --screenshot="$out/narrow.png"
time "$shoal" top --rows 4 | tee "$out/top.txt"
[[ $("$shoal" top --json | jq .frontends) == "$frontends" ]] || die "top does not count every front-end"

kill -KILL "$(field '.frontends[-1].pid')" "$(field '.enclosures[2].servers[1].pid')"
expect degraded '<title>Shoal: degraded' SERVER_DOWN pretraining
echo "The pictures are in $out."
