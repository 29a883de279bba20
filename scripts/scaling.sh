#!/bin/bash
# Measures how throughput grows with front-ends and with enclosures.
#
#   scripts/scaling.sh [OPTION...]
#
#   --frontends LIST    default "1 2 4 8"
#   --cores N           for each front-end; all of them may have 8 (default 1)
#   --enclosures LIST   default "4 8 12"
#   --protocols LIST    default "nfs s3"
#   --runs N            default 3
#   --seconds N         length of each measurement (default 3)
#   --dir DIR           put the drives under DIR (default /dev/shm, because one
#                       shared disk would hide the slope)
#
# Each node of the kind that is being added has its cores to itself; an enclosure
# shares one with its two servers. The other nodes have a fixed set of cores,
# and so has the load, which grows in step with the nodes.
#
# Prints a line for each measurement, as scripts/plot.py reads them. Its "busy"
# says how busy the cores of the front-ends, enclosures and load were, in percent
# and with the set-up included, and so which of them was the limit.
#
# Needs 32 cores, Go, jq, curl, and 20 GB of memory.
set -euo pipefail

repo=$(cd "$(dirname "$0")/.." && pwd)
frontends='1 2 4 8' cores=1 enclosures='4 8 12' protocols='nfs s3' runs=3 seconds=3 dir=/dev/shm

die() { echo "scaling.sh: $*" >&2; exit 1; }

while (($#)); do
	case $1 in
	--frontends | --cores | --enclosures | --protocols | --runs | --seconds | --dir)
		printf -v "${1#--}" %s "${2?$1 needs a value}"
		shift
		;;
	-h | --help) exec sed -n '2,/^set/s/^# \?//p' "$0" ;;
	*) die "what is '$1'? See --help" ;;
	esac
	shift
done

# ---- The cluster.

# start_nodes FILTER CORES CPUS: starts the nodes that a jq filter finds, each
# pinned to CORES and using CPUS of them at once.
start_nodes() {
	local line argv
	while read -r line; do
		eval "argv=($line)"
		taskset -c "$2" "${argv[@]}" --cpus "$3" &
		pids+=($!)
	done < <(jq -r "$1 | .argv | @sh" "$cluster")
}

format_cluster() { "$work/shoal" up --dir "$work/cluster" --base-port 0 "$@" -- cp "$work/cluster/cluster.json" "$cluster" >/dev/null; }

await_cluster() {
	local admin deadline=$((SECONDS + 60))
	for admin in $(jq -r '.frontends[].admin' "$cluster"); do
		until curl -sf --noproxy '*' -o /dev/null "$admin/healthz"; do
			((SECONDS < deadline)) || die "$admin does not serve"
			sleep 0.1
		done
	done
}

stop_cluster() {
	((${#pids[@]} == 0)) || { kill -KILL "${pids[@]}" && wait; } 2>/dev/null || true
	pids=()
	rm -rf "$work/cluster"
}

# ---- The measurements.

bench() { taskset -c "$load_cores" "$work/shoal" bench --cluster "$cluster" --protocol "$protocol" --json --keep "$@" 2>>"$work/log"; }

# busy BEFORE AFTER: compares two copies of /proc/stat, for each set of cores.
busy() {
	awk -v sets="$frontend_cores $enclosure_cores $load_cores" '
		/^cpu[0-9]/ {
			core = substr($1, 4); sign = FILENAME == ARGV[1] ? -1 : 1
			working[core] += sign * ($2 + $3 + $4 + $7 + $8); idle[core] += sign * ($5 + $6)
		}
		END {
			split(sets, set, " ")
			for (i = 1; i <= 3; i++) {
				split(set[i], range, "-"); w = total = 0
				for (core = range[1]; core <= range[2]; core++) { w += working[core]; total += working[core] + idle[core] }
				printf "%s%.0f", (i > 1 ? "/" : ""), 100 * w / total
			}
		}' "$@"
}

# take MEASURE FIGURE WORKLOAD [FLAG...]
take() {
	local rate
	cp /proc/stat "$work/before"
	rate=$(bench "${@:3}" | jq -e ".summary.$2 | round") || die "$1 failed: $(tail -3 "$work/log")"
	echo "scale-$1 $protocol $n rate=$rate busy=$(busy "$work/before" /proc/stat)"
	rm -f "$work/before"
}

scale_frontends() {
	local i all=$((n * cores)) samples=(--corpus samples --files 2000 --shards 16) tree=(--corpus tree --files 10000)
	((all <= 8)) || die "$n front-ends cannot have $cores cores each"
	frontend_cores=0-$((all - 1)) enclosure_cores=8-23 load_cores=24-31
	format_cluster --frontends "$n"
	start_nodes '.enclosures[]' $enclosure_cores 4
	start_nodes '.enclosures[].servers[]' $enclosure_cores 2
	for ((i = 0; i < n; i++)); do start_nodes ".frontends[$i]" $((i * cores))-$(((i + 1) * cores - 1)) "$cores"; done
	await_cluster
	protocol=nfs bench read "${samples[@]}" --patterns '' >/dev/null
	protocol=nfs bench metadata "${tree[@]}" --duration 1ms >/dev/null
	for protocol in $protocols; do
		take reads samples_mb_per_s read "${samples[@]}" --patterns samples --readers $((16 * all)) --duration "${seconds}s"
		take shards shards_mb_per_s read "${samples[@]}" --patterns shards --readers $((4 * all)) --duration "${seconds}s"
		take metadata ops_per_s metadata "${tree[@]}" --workers $((64 * all)) --duration "${seconds}s"
		take creates rank_one_creates_per_s creates --kinds rank --spreads one --writers $((250 * all)) --duration "${seconds}s"
		take checkpoint stall_mb_per_s train "${samples[@]}" --readers 0 --interval 0s --rounds 1 --writers $((16 * all)) --size $((512 * all))MiB
	done
}

scale_enclosures() {
	local i
	enclosure_cores=0-$((n - 1)) frontend_cores=12-27 load_cores=28-31
	format_cluster --frontends 4 --enclosures "$n"
	for ((i = 0; i < n; i++)); do start_nodes ".enclosures[$i] | ., .servers[]" $i 1; done
	for ((i = 0; i < 4; i++)); do start_nodes ".frontends[$i]" $((12 + 4 * i))-$((15 + 4 * i)) 4; done
	await_cluster
	for protocol in $protocols; do
		take overwrite separate_writes_per_s overwrite --layouts separate --writers $((32 * n)) --range-size 1MiB --duration "${seconds}s"
	done
}

(($(nproc) >= 32)) || die "this needs 32 cores"
work=$(mktemp -d "$(realpath "$dir")/shoal-scaling.XXXXXX")
cluster=$work/cluster.json pids=()
trap 'stop_cluster; rm -rf "$work"' EXIT
(cd "$repo" && CGO_ENABLED=0 go build -buildvcs=false -o "$work/shoal" ./cmd/shoal)

for _ in $(seq "$runs"); do
	for n in $frontends; do
		scale_frontends
		stop_cluster
	done
	for n in $enclosures; do
		scale_enclosures
		stop_cluster
	done
done
