#!/bin/bash
# Measures storage clusters side by side, on the same cores and disk.
#
#   scripts/compare.sh [OPTION...] [NAME=SUBJECT...]
#
# A SUBJECT is "." for this tree, a git ref, a shoal binary, or the cluster.json
# of a peer that is already running. The default is: baseline=3aac1f7 current=.
#
#   --cores LIST       pin servers and load to these cores, as for taskset.
#                      Start a peer under the same taskset, on the same disk
#   --dir DIR          put the drives under DIR (default $TMPDIR, or /var/tmp)
#   --out DIR          put the results there (default compare-results)
#   --runs N           runs of each subject, taken in turn (default 3)
#   --rest SECONDS     leave the disk without writes for so long before each
#                      checkpoint, and before measuring it (default 15). Some
#                      disks slow down after a burst; "sustained" shows that
#   --deadline TIME    a workload that takes longer has failed (default 30m)
#   --protocols LIST   default "nfs s3"
#   --measures LIST    default "ceilings train full killed frozen degraded cold
#                      samples creates shares metadata overwrite sustained"
#   --brief            fewer rounds, seconds and files
#   --smoke            tiny sizes, to try out the script
#
# This tree's `shoal bench` loads every subject, and each measure of Shoal gets a
# new cluster. Measures that need faults, a full cluster or a cold cache skip the
# peers. The results are one JSON file for each run, table.md, and figures.txt,
# which has a line for each run as scripts/plot.py reads them.
#
# Needs Go, git, jq and fio, and 40 GB of free space.
set -euo pipefail

repo=$(cd "$(dirname "$0")/.." && pwd)
source "$repo/scripts/subjects.sh"
cores='' dir=${TMPDIR:-/var/tmp} out=compare-results runs=3 rest=15 deadline=30m protocols='nfs s3'
measures='ceilings train full killed frozen degraded cold samples creates shares metadata overwrite sustained'
subjects=() length=long

while (($#)); do
	case $1 in
	--cores | --dir | --out | --runs | --rest | --deadline | --protocols | --measures)
		printf -v "${1#--}" %s "${2?$1 needs a value}"
		shift
		;;
	--brief | --smoke) length=${1#--} ;;
	-h | --help) exec sed -n '2,/^set/s/^# \?//p' "$0" ;;
	[^-]*=*) subjects+=("$1") ;;
	*) die "what is '$1'? See --help" ;;
	esac
	shift
done
((${#subjects[@]})) || subjects=(baseline=3aac1f7 current=.)

up=() disk_mib=512 seconds=10 rounds=3 full_rounds=20
corpus=(--corpus samples --files 8000) cold_corpus=(--files 100 --shards 32 --shard-size 128MiB)
checkpoint=(--size 4GiB --writers 128 --interval "${rest}s")
storm=(--writers 2000) tree=(--corpus tree --files 200000 --workers 256) ranges=(--writers 256 --range-size 4MiB)
case $length in
brief)
	seconds=4 rounds=2
	corpus+=(--files 4000) tree+=(--files 20000) ranges+=(--range-size 1MiB)
	;;
smoke)
	up=(--drive-size 256MiB --buffer-size 64MiB) disk_mib=8 seconds=1 full_rounds=2 rest=0
	corpus=(--files 100 --shards 2 --shard-size 8MiB) cold_corpus=("${corpus[@]}")
	checkpoint=(--size 64MiB --writers 8 --interval 200ms --sample-rate 50 --stream-rate 4MiB)
	storm=(--writers 20) tree=(--files 500) ranges=(--writers 8 --range-size 1MiB)
	;;
esac

# ---- The measures. Each prints one JSON document with a summary.

measure_train() { train --rounds "$rounds"; }
measure_killed() { train_with_fault kill_frontend; }
measure_frozen() { train_with_fault freeze_frontend --timeout 2s; }
measure_degraded() { train_with_fault empty_two_drives; }
measure_samples() { bench read "${corpus[@]}" --patterns samples --duration "${seconds}s"; }
measure_creates() { storm --kinds rank --spreads one --keep; }
measure_shares() { storm; }
measure_metadata() { bench metadata "${tree[@]}" --duration "${seconds}s"; }
measure_overwrite() { bench overwrite "${ranges[@]}" --duration "${seconds}s"; }

measure_full() {
	{
		train --rounds 3 &&
			train --rounds "$full_rounds" --fill 0.8
	} | jq -s '.[0].summary.stall_median_s as $empty | .[1]
		| .summary += {empty_stall_s: $empty, worst_to_empty: (.summary.stall_worst_s / $empty)}'
}

measure_cold() {
	{
		train --rounds 1 --readers 0 --pause 2s 2> >(on_log 'saved in' drop_caches) &&
			bench read "${cold_corpus[@]}" --corpus cold --patterns '' >/dev/null &&
			drop_caches &&
			bench read --corpus cold --patterns shards --once
	} | jq -s '{summary: map(.summary) | add, runs: .}'
}

# A slow peer must not be taken for a dead one, hence the long time-out.
bench() {
	"$work/shoal" bench --cluster "$cluster" --protocol "$protocol" --json --timeline \
		--timeout 2m --patience 5m --deadline "$deadline" "$@"
}

train() { bench train "${corpus[@]}" "${checkpoint[@]}" "$@"; }
storm() { bench creates "${storm[@]}" --duration "$((seconds * 500))ms" "$@"; }

# train_with_fault FAULT [FLAG...]: injects FAULT midway through the second checkpoint.
train_with_fault() {
	train --rounds 2 "${@:2}" 2> >(on_log 'checkpoint 2 of 2 started' midway "$1") |
		jq '.summary += {healthy_stall_s: .rounds[0].stall_s, faulty_stall_s: .rounds[1].stall_s}'
}

# on_log TEXT COMMAND...: passes a log on, and runs COMMAND at each line with TEXT.
on_log() {
	local line last_stall=0
	while IFS= read -r line; do
		echo "$line"
		[[ $line =~ saved\ in\ ([0-9.]+) ]] && last_stall=${BASH_REMATCH[1]}
		if [[ $line == *"$1"* ]]; then "${@:2}"; fi
	done >&2
}

midway() { sleep "$(jq -n "$last_stall / 2")" && echo "fault: $1" && "$1"; }
frontend_pid() { jq '.frontends[0].pid' "$cluster"; }
kill_frontend() { kill -KILL "$(frontend_pid)"; }
freeze_frontend() { kill -STOP "$(frontend_pid)"; }
empty_two_drives() { jq -r '.enclosures[0, 1].drives[0]' "$cluster" | xargs -I{} find {} -mindepth 1 -delete; }
drop_caches() { find "$work/cluster" -type f -exec dd if={} iflag=nocache count=0 status=none ';'; }

# ---- The ceilings.

disk() {
	fio --name=disk --directory="$work" --rw="$1" --bs=1M --size="${disk_mib}M" --numjobs=8 --direct=1 --end_fsync=1 \
		--group_reporting --output-format=json | jq ".jobs[0].$1.bw_bytes / 1e6"
}

# One stream for every two cores. Receivers read until their sender hangs up.
loopback() {
	fio --ioengine=net --protocol=tcp --port=$((20000 + RANDOM % 10000)) --bs=256k --norandommap \
		--numjobs=$((($(nproc) + 1) / 2)) --group_reporting --output="$work/loopback" --output-format=json \
		--name=receive --listen --rw=read --size=1T \
		--name=send --new_group --hostname=127.0.0.1 --rw=write --size="$((8 * disk_mib))M" --startdelay=1 >&2 &&
		sed -n '/^{/,$p' "$work/loopback" | jq '.jobs[1].write.bw_bytes / 1e6'
}

measure_ceilings() {
	local write read loopback
	sleep "$rest"
	write=$(disk write) && read=$(disk read) && rm "$work"/disk.* && loopback=$(loopback) &&
		jq -n "{summary: {write_mb_per_s: $write, read_mb_per_s: $read, loopback_mb_per_s: $loopback}}"
}

# Eight bursts into new files, with no rest between them.
measure_sustained() {
	for _ in {1..8}; do disk write && rm "$work"/disk.*; done |
		jq -s '{summary: {slowest_mb_per_s: min}, bursts: .}'
}

# ---- The subjects.

start_cluster() {
	cluster=$work/cluster/cluster.json
	"$1" up --dir "$work/cluster" --base-port 0 "${up[@]}" >&2 &
	up_pid=$!
	local limit=$((SECONDS + 120))
	until [[ -f $cluster ]]; do
		kill -0 "$up_pid" && ((SECONDS < limit)) || return 1
		sleep 0.2
	done
}

stop_cluster() {
	[[ -n ${up_pid-} ]] || return 0
	kill -CONT "$(frontend_pid 2>/dev/null)" 2>/dev/null || true
	kill "$up_pid" 2>/dev/null || true
	wait "$up_pid" || true
	up_pid=
	rm -rf "$work/cluster"
	sync -f "$work"
}

# take NAME MEASURE [BINARY]: records one run. A failure is a result too.
take() {
	local file=$out/$2-$protocol-$1-$run result stolen_before
	stolen_before=$(stolen)
	echo "run $run of $runs: $2, $protocol, $1" >&2
	if ! { { [[ -z ${3-} ]] || start_cluster "$3"; } && result=$("measure_$2"); } 2>"$file.log"; then
		echo "  failed; see $file.log" >&2
		result='{"failed": true}' status=1
		[[ -z ${3-} ]] || find "$work/cluster" -name '*.log' -exec tail -v -n 1000 {} + >"$file.nodes.log"
	fi
	jq --arg subject "$1" --arg measure "$2" --arg protocol "$protocol" --argjson stolen_s $(($(stolen) - stolen_before)) \
		'. + {$subject, $measure, $protocol, $stolen_s}' <<<"$result" >"$file.json"
	figures "$file.json" | tee -a "$out/figures.txt" >&2
	stop_cluster
}

# ---- The table.

# Each row is: measure, figure, label.
rows='
ceilings write_mb_per_s Disk: durable writes, MB/s
sustained slowest_mb_per_s Disk: slowest of eight bursts in a row, MB/s
ceilings read_mb_per_s Disk: direct reads, MB/s
ceilings loopback_mb_per_s Loopback TCP, MB/s
train stall_median_s Checkpoint stall, s
train stall_worst_s Worst stall of a run, s
train stall_mb_per_s Checkpoint, MB/s
full empty_stall_s Median stall before filling, s
full stall_median_s Median stall when 80% full, s
full stall_worst_s Worst stall when 80% full, s
full worst_to_empty Worst when full against median when empty
killed healthy_stall_s Stall before a front-end is killed, s
killed faulty_stall_s Stall with a front-end killed, s
frozen healthy_stall_s Stall before a front-end is frozen, s
frozen faulty_stall_s Stall with a front-end frozen (2 s time-out), s
degraded healthy_stall_s Stall before two drives are lost, s
degraded faulty_stall_s Stall with two drives lost, s
train read_p99_before_ms Read p99 before a checkpoint, ms
train read_p99_during_ms Read p99 during a checkpoint, ms
train restore_mb_per_s Restore, warm, MB/s
cold restore_mb_per_s Restore, cold, MB/s
cold shards_mb_per_s Streamed shards, cold, MB/s
samples samples_mb_per_s Shuffled samples, warm, MB/s
creates rank_one_creates_per_s Creates/s in one directory
shares increasing_one_creates_per_s Creates/s in one directory, increasing names
shares rank_one_deletes_per_s Deletes/s in one directory
shares rename_one_creates_per_s Write-then-renames/s in one directory
shares rank_creates_share One directory against many: creates
shares increasing_creates_share One directory against many: increasing names
shares rank_deletes_share One directory against many: deletes
shares rename_creates_share One directory against many: write-then-rename
metadata ops_per_s Metadata ops/s
overwrite separate_writes_per_s Synced 4 KiB writes/s, a file each
overwrite shared_share One file against a file each'

# figures FILE: prints the figures of one run that the table has a row for.
figures() {
	jq -r --arg rows "$rows" "$short"'
		. as $run
		| [ $rows | split("\n")[] | split(" ") | select(.[0] == $run.measure) | .[1]
		  | "\(.)=\($run.summary[.] | numbers | short)" ]
		| [$run | .measure, .protocol, .subject] + if $run.failed then ["failed=1"] else . end + ["stolen_s=\($run.stolen_s)"]
		| join(" ")
	' "$1"
}

table() {
	jq -rs --arg rows "$rows" "$short"'
		def median: sort | (.[(length - 1) / 2 | floor] + .[length / 2 | floor]) / 2;
		def cell($figure):
			(map(select(.failed)) | length) as $failed
			| map(.summary[$figure] | numbers)
			| [ (select(length > 0) | "\(median | short) (\(if $figure | test("per_s$|share$") then min else max end | short))"),
			    (select($failed > 0) | "**\($failed) failed**") ]
			| join(" ");
		def line: "| \(join(" | ")) |";
		. as $runs
		| (["machine"] + $ARGS.positional) as $subjects
		| (["Median (worst run)", "Protocol"] + $subjects | line, (map("---") | line)),
		  ( $rows | split("\n")[] | split(" ") | select(length > 2) as [$measure, $figure] | (.[2:] | join(" ")) as $title
		  | $runs | map(select(.measure == $measure)) | group_by(.protocol)[] as $group
		  | [$title, ($group[0].protocol | ascii_upcase), ($subjects[] as $s | $group | map(select(.subject == $s)) | cell($figure))]
		  | line )
	' "$out"/*.json --args "${subjects[@]%%=*}"
}

# ---- The comparison.

for tool in go git jq fio; do command -v $tool >/dev/null || die "install $tool first"; done
for measure in $measures; do declare -F "measure_$measure" >/dev/null || die "there is no measure '$measure'"; done
[[ ! -e $out ]] || die "$out exists; remove it, or choose another --out"

work=$(mktemp -d "$(realpath "$dir")/shoal-compare.XXXXXX")
trap 'stop_cluster; rm -rf "$work"' EXIT
mkdir "$work/subjects"
build "$repo" "$work/shoal"
for subject in "${subjects[@]}"; do
	source=${subject#*=}
	if [[ $source == *.json ]]; then
		[[ -r $source ]] || die "cannot read $source"
	else
		prepare "${subject%%=*}" "$source"
	fi
done
[[ -z $cores ]] || taskset -cp "$cores" $$ >/dev/null
mkdir -p "$out"

status=0
for run in $(seq "$runs"); do
	for measure in $measures; do
		if [[ $measure =~ ^(ceilings|sustained)$ ]]; then
			protocol=bare take machine "$measure"
			continue
		fi
		for protocol in $protocols; do
			for subject in "${subjects[@]}"; do
				name=${subject%%=*}
				if [[ -x $work/subjects/$name ]]; then
					take "$name" "$measure" "$work/subjects/$name"
				elif [[ ! $measure =~ ^(full|killed|frozen|degraded|cold)$ ]]; then
					cluster=${subject#*=} take "$name" "$measure"
				fi
			done
		done
	done
done
{
	echo "Runs: $runs; cores: $(nproc); $(date -u +%F); load from $(git -C "$repo" describe --always --dirty 2>/dev/null || echo this tree)."
	echo
	table
} | tee "$out/table.md"
exit $status
