#!/bin/bash
# Measures how much longer a checkpoint stalls beside each kind of job. Needs jq.
#
#   shoal up --dir /dev/shm/beside --base-port 0 -- scripts/beside-jobs.sh SHOAL [JOB...]
#
# SHOAL is the same binary. The jobs are clone, fsck, replicate, remove and free-snapshot, and the last needs the one before.
# FILES is the size of the tree, and TRAIN has the flags of the main job. Copies go to a second cluster, in $TMPDIR.
set -euo pipefail
shoal=$1
shift
(($#)) || set -- clone fsck replicate remove free-snapshot
read -ra train <<<"${TRAIN:---size 512MiB --writers 500 --small-files 20 --rounds 4 --interval 3s --retain 4 --keep}"

measure() {
	local stalls
	stalls=$("$shoal" bench train --json --corpus corpus "${train[@]}" "${@:2}" 2>/dev/null |
		jq -c '[.phases[] | select(.name | test("save")) | .seconds * 100 | round / 100]')
	echo "$1: stalls of $stalls s; running at the end: $("$shoal" jobs | awk '$3 == "running" {printf "%s with %s items ", $2, $5}')"
}

# beside measures while a command is run again and again.
beside() {
	set -m
	(for ((n = 0; ; n++)); do "$2" $n >/dev/null || exit; done) &
	set +m
	local loop=$!
	measure "beside $1"
	kill -- -$loop
	wait $loop || true
}

await_jobs() {
	sleep 6 # A removal takes some seconds to be found.
	while sleep 2 && "$shoal" jobs | grep -q running; do :; done
}

clone() { "$shoal" clone /tree "/copy$1"; }
check() { "$shoal" fsck; }
replicate() {
	"$shoal" up --dir "$vault/$1" --frontends 1 --base-port 0 -- bash -c \
		'"$0" mkdir /vault && "$0" replicate run /tree s3://vault/tree --cluster "$1"' "$shoal" "$SHOAL_CLUSTER" 2>/dev/null
	rm -r "${vault:?}/$1"
}

vault=$(mktemp -d)
trap 'rm -rf "$vault"' EXIT
"$shoal" project add /tree >/dev/null
"$shoal" mkdir /tree/files >/dev/null
"$shoal" bench creates --dir tree/files --keep --kinds rank --spreads shared --writers 512 --files "${FILES:-100000}" --file-size 100 >/dev/null
sleep 30 # New front-ends do not yield yet.
measure "warming up" --rounds 1
for job; do
	measure alone
	case $job in
	clone) beside clone clone ;;
	fsck) beside fsck check ;;
	replicate) beside replicate replicate ;;
	remove)
		"$shoal" snapshot create /tree all >/dev/null
		"$shoal" rm -r /tree/files >/dev/null
		measure "beside remove"
		;;
	free-snapshot)
		"$shoal" snapshot delete /tree all >/dev/null
		measure "beside free-snapshot"
		;;
	esac
	await_jobs
done
measure alone
