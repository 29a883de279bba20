#!/bin/bash
# Measures a training job's stall beside another job that takes all that it can get.
#
#   scripts/neighbours.sh SHOAL [NEIGHBOUR...]
#
# Each neighbour gets a new cluster of 4 front-ends over 8 enclosures, in memory. The two jobs
# have a uid and an access key each. "none" is no neighbour, and "trickle" is one lone client.
# The other neighbours are: lookups, creates, reads, overwrites and checkpoint.
# Run it on a few cores, with taskset, so that the front-ends are busy. Needs jq.
#
# Settings, from the environment: PROTOCOL (the job's), OTHER_PROTOCOL (its neighbour's),
# and BENCH (the binary that makes the load).
set -euo pipefail

(($#)) || exec sed -n '2,/^set/s/^# \?//p' "$0"
shoal=$1 bench=${BENCH:-$1} protocol=${PROTOCOL:-nfs}
shift
(($#)) || set -- none trickle lookups creates reads overwrites checkpoint
corpus="--files 1000 --shards 4"
declare -A loads=(
	[trickle]="metadata --corpus other --files 1000 --workers 1 --duration 10m"
	[lookups]="metadata --corpus other --files 1000 --workers 2000 --duration 10m"
	[creates]="creates --writers 2000 --kinds rank --spreads one --duration 10m --keep"
	[reads]="read --corpus others $corpus --patterns shards --readers 256 --duration 10m"
	[overwrites]="overwrite --writers 512 --range-size 512KiB --layouts separate --duration 10m"
	[checkpoint]="train --corpus others $corpus --size 1GiB --writers 2000 --small-files 0 --rounds 100 --readers 0 --interval 0s"
)
work=$(mktemp -d /dev/shm/shoal-neighbours.XXXXXX)
cluster=$work/cluster/cluster.json up= other=

stop() {
	[[ -z $other ]] || { kill -KILL $other && wait $other; } 2>/dev/null || true
	[[ -z $up ]] || { kill $up && wait $up; } || true
	up= other=
	rm -rf "$work/cluster"
}
trap 'stop; rm -rf "$work"' EXIT

start() {
	"$shoal" up --dir "$work/cluster" --base-port 0 --frontends 4 --enclosures 8 --drives 3 \
		--drive-size 384MiB --buffer-size 32MiB >"$work/up.log" 2>&1 &
	up=$!
	until [[ -f $cluster ]]; do
		kill -0 $up
		sleep 0.1
	done
	"$shoal" key create other --uid 1000 --gid 1000 --grant '*=read-write' --json --cluster "$cluster" |
		jq --slurpfile cluster "$cluster" '$cluster[0] + {access_key: .id, secret_key: .secret}' >"$work/other.json"
}

for neighbour; do
	start
	"$bench" bench read --cluster "$cluster" --corpus job $corpus --patterns samples --duration 100ms >/dev/null 2>&1
	if [[ $neighbour != none ]]; then
		load=("$bench" bench ${loads[$neighbour]} --cluster "$work/other.json" --uid 1000 --protocol "${OTHER_PROTOCOL:-$protocol}")
		"${load[@]}" >"$work/other.log" 2>&1 &
		other=$!
		sleep 3 # It makes its files meanwhile.
	fi
	"$bench" bench train --cluster "$cluster" --protocol "$protocol" --corpus job $corpus --json \
		--size 256MiB --writers 64 --rounds 3 --interval 500ms 2>"$work/job.log" >"$work/job.json" || cat "$work/job.log" >&2
	[[ -z $other ]] || kill -0 $other || { cat "$work/other.log" >&2 && exit 1; }
	jq -r --arg name "$protocol beside $neighbour" '"\($name): median and worst stall \([.summary | .stall_median_s, .stall_worst_s | . * 100 | round / 100] | join(" ")) s"' "$work/job.json"
	"$shoal" top --json --cluster "$cluster" | jq -r '.users[] | select(.name == "1000") | "  which made \(.operations | round) requests/s"'
	stop
done
