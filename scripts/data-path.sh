#!/bin/bash
# Measures what a byte costs at the full width of a stripe, and the rates, beside their rooflines.
#
#   scripts/data-path.sh [OPTION...] [NAME=SUBJECT...]
#
# A SUBJECT is "." for this tree, a git ref or a shoal binary. The default is:
# reference=0f42d24 current=.
#
#   --rows LIST       default all of these
#                       floor       a bare relay, and one bare TCP stream (test/floor)
#                       checkpoint  48 NFS writers save a checkpoint, and restore it
#                       s3          the same over S3
#                       reads       shards, and samples of 150 KB
#                       readers     samples for 800 readers
#                       single      one NFS client, with 16 transfers of 1 MiB in flight
#                       small       the same with writes of 64 KiB, and a quarter of the size
#                       enclosure   the ceiling of one, on half of the cores (test/flood)
#                     The rest run the training cycle by test/shaped, at sizes of their own:
#                       mixed       one front-end saves beside 5 GB/s of reads; it needs 32 cores
#                       steady      16 front-ends, and a link of 30 MB/s to each enclosure
#                       uneven      half of those at 40% and half at 160%, drawn every 0.5 s
#                       slow        two of the steady links are at half speed for good
#                       ragged      8 front-ends; 3 links at 25% and 5 at 60%, which move
#                       ragged-s3, ragged-mount             the same over those
#                       slow-frontend                       steady links, and 1 of 8 front-ends has 20 MB/s
#                       steady-unmarked, uneven-unmarked, ragged-unmarked    the switch has no priority class
#                       throttled, frozen                   one server, in mid-checkpoint
#   --unstable        let NFS writes wait for COMMIT, as those of `shoal mount` do
#   --runs N          runs of each subject, taken in turn (default 3)
#   --gib N           size of a checkpoint, and of the single file (default 4)
#   --seconds N       length of each measurement of reads (default 3)
#   --enclosures N    default 24, which gives stripes of 22+2
#   --cores LIST      pin nodes and load to these cores, as for taskset
#   --dir DIR         put the drives under DIR (default /dev/shm)
#
# This tree's `shoal bench` loads every subject, and each row gets a new cluster.
# Every byte is checked. CPU is that of front-ends, servers and enclosures. The table
# gives the median, then every run, then the last subject against the first and
# against the roofline.
#
# Needs Go, git, jq, curl, ip, tc, unshare, Python, and 20 GB of memory.
set -euo pipefail

repo=$(cd "$(dirname "$0")/.." && pwd)

# Every subject and the floor get the same congestion control, in a network namespace
# of their own. BBR would nearly double the cost of reads for those that do not avoid it.
congestion=/proc/sys/net/ipv4/tcp_congestion_control
if [[ $(<$congestion) != reno ]]; then
	(cd "$repo" && go mod download)
	exec unshare --map-root-user --net sh -c "ip link set lo up && echo reno >$congestion && exec \"\$@\"" sh "$0" "$@"
fi

rows='floor checkpoint s3 reads readers single small enclosure mixed steady uneven slow ragged ragged-s3 ragged-mount slow-frontend'
rows+=' steady-unmarked uneven-unmarked ragged-unmarked throttled frozen'
runs=3 gib=4 seconds=3 enclosures=24 cores='' dir=/dev/shm
subjects=() bench_flags=()

die() { echo "data-path.sh: $*" >&2; exit 1; }

while (($#)); do
	case $1 in
	--rows | --runs | --gib | --seconds | --enclosures | --cores | --dir)
		printf -v "${1#--}" %s "${2?$1 needs a value}"
		shift
		;;
	--unstable) bench_flags+=("$1") ;;
	-h | --help) exec sed -n '2,/^set/s/^# \?//p' "$0" ;;
	[^-]*=*) subjects+=("$1") ;;
	*) die "what is '$1'? See --help" ;;
	esac
	shift
done
((${#subjects[@]})) || subjects=(reference=0f42d24 current=.)

# ---- The rows. Each prints one JSON object of figures.

bench() { "$work/shoal" bench --cluster "$cluster" --json --keep "${bench_flags[@]}" "$@" | jq -e .summary; }

row_floor() { "$work/floor" -json -dir "$work" -data-strips $((enclosures - 2)); }
row_checkpoint() { bench train --readers 0 --interval 0s --rounds 1 --writers 48 --size "${gib}GiB" "$@"; }
row_s3() { row_checkpoint --protocol s3; }
row_reads() { bench read --files 4000 --shards 16 --shard-size 64MiB --patterns samples,shards --duration "${seconds}s"; }
row_readers() { bench read --files 12000 --shards 1 --readers 800 --patterns samples --duration "${seconds}s"; }
row_single() { single $((gib * 1024)); }
row_small() { single $((gib * 256)) --write-size 64KiB; }

# own_enclosure BINARY: it needs no cluster. The load has the other half of the cores.
own_enclosure() {
	local range all
	for range in $(taskset -cp $$ | sed 's/.*: //; s/,/ /g'); do all+=($(seq "${range%-*}" "${range#*-}")); done
	local half=$((${#all[@]} / 2)) IFS=,
	taskset -c "${all[*]:half}" "$work/flood" -json -shoal "$1" -dir "$work" -cores "${all[*]:0:half}" -duration "${seconds}s"
}

# single MIB [FLAG...]: the reader has the second front-end to itself, so that one's counters are its own.
single() {
	local before figures
	before=$(fabric_reads)
	figures=$(bench single --size "${1}MiB" --depth 16 "${@:2}") || return
	jq ". + {reads_per_mib: (($(fabric_reads) - $before) / $1)}" <<<"$figures"
}

fabric_reads() {
	curl -sf --noproxy '*' "$(jq -r '.frontends[1].admin' "$cluster")/metrics" |
		awk '$1 == "shoal_fabric_ops_total{verb=\"read\"}" { print $2 }'
}

# ---- The rows that start a cluster of their own, from $binary.

cycle() { "$repo/test/shaped/run.py" --dir "$work" --loader "$work/shoal" "$@" --files 500 --shards 4 --shard-size 16MiB --interval 1s; }
shaped() { cycle --link 30 "$@" "$binary" -- --rounds 1 --writers 400 --size 3GiB --small-files 8; }
ragged() {
	cycle --link 30 --frontends 8 --drives 3 --drive-size 1GiB --seed "$run" "$@" "$binary" -- \
		--rounds 1 --writers 200 --size 3GiB --small-files 8 --sample-rate 100 --stream-rate 8MiB
}
struck() { cycle --enclosures 8 --frontends 4 --ignore-mark --fault "$1" "$binary" -- --rounds 2 --writers 200 --size 2GiB; }

own_steady() { shaped; }
own_uneven() { shaped --swing 0.6 --seed "$run"; }
own_slow() { shaped --slow 2; }
own_ragged() { ragged --ragged; }
own_ragged-s3() { ragged --ragged --protocol s3; }
own_ragged-mount() { ragged --ragged --protocol mount; }
own_ragged-unmarked() { ragged --ragged --ignore-mark; }
own_slow-frontend() { ragged --slow-frontends 1 --slow-frontend-link 20; }
own_steady-unmarked() { shaped --ignore-mark; }
own_uneven-unmarked() { shaped --swing 0.6 --seed "$run" --ignore-mark; }
own_throttled() { struck throttled-server; }
own_frozen() { struck frozen-server; }
own_mixed() {
	cycle --frontends 1 --frontend-cores 0-11 --enclosure-cores 12-23 --load-cores 24-31 "$binary" -- \
		--rounds 2 --writers 25 --size 4GiB --stream-rate 5GB --readers 400
}

# ---- The subjects.

build() { (cd "$1" && CGO_ENABLED=0 go build -buildvcs=false -o "$3" "$2"); }

# prepare NAME SUBJECT: leaves a binary.
prepare() {
	local binary=$work/subjects/$1
	if [[ $2 == . ]]; then
		cp "$work/shoal" "$binary"
	elif [[ -f $2 && -x $2 ]]; then
		cp "$2" "$binary"
	else
		git -C "$repo" rev-parse -q --verify "$2^{commit}" >/dev/null || die "'$2' is not a program or a git ref"
		mkdir "$binary.src"
		git -C "$repo" archive "$2" | tar -x -C "$binary.src"
		build "$binary.src" ./cmd/shoal "$binary"
	fi
}

start_cluster() {
	"$1" up --dir "$work/cluster" --base-port 0 --frontends 2 --enclosures "$enclosures" \
		--drives 1 --drive-size $((gib * 3072 / enclosures + 512))MiB --buffer-size 64MiB >&2 &
	up_pid=$!
	local limit=$((SECONDS + 120))
	until [[ -f $cluster ]]; do
		kill -0 "$up_pid" && ((SECONDS < limit)) || return 1
		sleep 0.1
	done
}

stop_cluster() {
	[[ -n ${up_pid-} ]] || return 0
	kill "$up_pid" 2>/dev/null || true
	wait "$up_pid" || true
	up_pid=
	rm -rf "$work/cluster"
}

# take NAME ROW: records one run.
take() {
	local figures binary=$work/subjects/$1
	echo "run $run of $runs: $2, $1" >&2
	if declare -F "own_$2" >/dev/null; then
		figures=$("own_$2" "$binary")
	else
		{ [[ $2 == floor ]] || start_cluster "$binary"; } && figures=$("row_$2")
	fi 2>"$work/log" || die "$2 failed for $1: $(tail -n 5 "$work/log")"
	jq -c --arg subject "$1" --arg row "$2" '{$subject, $row, figures: .}' <<<"$figures" >>"$work/results"
	stop_cluster
}

# ---- The table.

# Each line is: row, figure, the roofline's figure (the floor's, or the row's own) or "-", label.
lines='
checkpoint save_cpu_s_per_gb checkpoint_cpu_s_per_gb CPU-seconds for a GB of checkpoint, NFS
checkpoint save_frontend_cpu_s_per_gb - ...in front-ends
checkpoint save_server_cpu_s_per_gb - ...in servers
checkpoint save_enclosure_cpu_s_per_gb - ...in enclosures
checkpoint stall_mb_per_s - ...at MB/s
s3 save_cpu_s_per_gb checkpoint_cpu_s_per_gb The same over S3
s3 save_frontend_cpu_s_per_gb - ...in front-ends
s3 save_server_cpu_s_per_gb - ...in servers
s3 save_enclosure_cpu_s_per_gb - ...in enclosures
s3 stall_mb_per_s - ...at MB/s
reads shards_cpu_s_per_gb shards_cpu_s_per_gb CPU-seconds for a GB of shards
reads shards_frontend_cpu_s_per_gb - ...in front-ends
reads shards_server_cpu_s_per_gb - ...in servers
reads shards_enclosure_cpu_s_per_gb - ...in enclosures
reads shards_mb_per_s - ...at MB/s
checkpoint restore_cpu_s_per_gb shards_cpu_s_per_gb ...written by 48 NFS writers
s3 restore_cpu_s_per_gb shards_cpu_s_per_gb ...written and read over S3
single read_cpu_s_per_gb shards_cpu_s_per_gb ...written by one NFS writer
small read_cpu_s_per_gb shards_cpu_s_per_gb ...written in pieces of 64 KiB
reads samples_cpu_s_per_gb samples_cpu_s_per_gb CPU-seconds for a GB of samples
reads samples_frontend_cpu_s_per_gb - ...in front-ends
reads samples_server_cpu_s_per_gb - ...in servers
reads samples_enclosure_cpu_s_per_gb - ...in enclosures
reads samples_mb_per_s - ...at MB/s
readers samples_cpu_s_per_gb samples_cpu_s_per_gb The same for 800 readers
readers samples_frontend_cpu_s_per_gb - ...in front-ends
readers samples_server_cpu_s_per_gb - ...in servers
readers samples_enclosure_cpu_s_per_gb - ...in enclosures
readers samples_mb_per_s - ...at MB/s
enclosure cold_gb_per_s - One enclosure: cold reads, GB/s
enclosure cold_enclosure_cpu_s_per_gb - ...CPU-seconds for a GB, in the enclosure
enclosure cold_server_cpu_s_per_gb - ...in its servers
enclosure cached_gb_per_s - ...cached reads, GB/s
enclosure samples_gb_per_s - ...cached samples
enclosure writes_gb_per_s - ...writes
single reads_per_mib - Fabric reads for a MiB, of strips and metadata
small reads_per_mib - ...written in pieces of 64 KiB
single write_mb_per_s stream_mb_per_s One NFS writer, MB/s
small write_mb_per_s stream_mb_per_s ...in pieces of 64 KiB
single read_mb_per_s stream_mb_per_s One NFS reader, MB/s
mixed stall_mb_per_s - One front-end beside 5 GB/s of reads: checkpoint, MB/s
mixed stream_p99_during_ms - ...p99 of those reads, ms
mixed read_p99_during_ms - ...p99 of samples, ms
steady stall_mb_per_s roofline_mb_per_s Steady links: checkpoint, MB/s
steady read_p99_during_ms - ...p99 of samples while saving, ms
steady read_p99_after_ms - ...and while restoring
steady stored_to_written - ...bytes stored for each one written
uneven stall_mb_per_s roofline_mb_per_s Uneven links: checkpoint, MB/s
uneven read_p99_during_ms - ...p99 of samples while saving, ms
uneven read_p99_after_ms - ...and while restoring
uneven stored_to_written - ...bytes stored for each one written
slow stall_mb_per_s roofline_mb_per_s Two slow links: checkpoint, MB/s
slow read_p99_during_ms - ...p99 of samples while saving, ms
slow stored_to_written - ...bytes stored for each one written
steady-unmarked stall_mb_per_s roofline_mb_per_s Steady links, mark ignored: checkpoint, MB/s
steady-unmarked read_p99_during_ms - ...p99 of samples while saving, ms
steady-unmarked read_p99_after_ms - ...and while restoring
steady-unmarked stored_to_written - ...bytes stored for each one written
uneven-unmarked stall_mb_per_s roofline_mb_per_s Uneven links, mark ignored: checkpoint, MB/s
uneven-unmarked read_p99_during_ms - ...p99 of samples while saving, ms
uneven-unmarked read_p99_after_ms - ...and while restoring
uneven-unmarked stored_to_written - ...bytes stored for each one written
throttled last_stall_s - Stall with a server throttled to 2.5 MB/s, s
frozen last_stall_s - ...with a frozen one'
for row in ragged ragged-s3 ragged-mount ragged-unmarked slow-frontend; do
	lines+="
$row stall_mb_per_s roofline_mb_per_s Row $row: checkpoint, MB/s
$row restore_percent - ...restore, % of the roofline
$row extra_space_percent - ...extra space, %
$row epochs - ...epochs
$row resent_percent - ...bytes that clients resent, %
$row read_p99_during_ms - ...p99 of samples while saving, ms"
done

table() {
	jq -rs --arg lines "$lines" '
		def short: if . >= 100 then round else . * 100 | round / 100 end;
		def median: sort | (.[(length - 1) / 2 | floor] + .[length / 2 | floor]) / 2;
		def cell: if length > 0 then "\(median | short) (\(map(short) | join(", ")))" else "" end;
		def against($other): if length > 0 and ($other | length) > 0 then median / ($other | median) | short else "" end;
		def line: "| \(join(" | ")) |";
		. as $runs
		| def runs($subject; $row; $figure): [$runs[] | select(.subject == $subject and .row == $row) | .figures[$figure] | numbers];
		$ARGS.positional as $subjects
		| (["Median (runs)"] + $subjects + ["Roofline", "Last / first", "Last / roofline"] | line, (map("---") | line)),
		  ( $lines | split("\n")[] | split(" ") | select(length > 3) as [$row, $figure, $floor]
		  | (.[3:] | join(" ")) as $title
		  | [runs($subjects[]; $row; $figure)] as $all | select($all[0] | length > 0)
		  | (runs("machine"; "floor"; $floor) + [runs($subjects[0]; $row; $floor)[0] | select($floor | startswith("roofline"))]) as $least
		  | [$title, ($all[], $least | cell), ($all[-1] | against($all[0]), against($least))]
		  | line )
	' "$work/results" --args "${subjects[@]%%=*}"
}

# ---- The comparison.

for tool in go git jq curl; do command -v $tool >/dev/null || die "install $tool first"; done
for row in $rows; do [[ $(declare -F "row_$row" "own_$row") ]] || die "there is no row '$row'"; done

work=$(mktemp -d "$(realpath "$dir")/shoal-data-path.XXXXXX")
cluster=$work/cluster/cluster.json
trap 'stop_cluster; rm -rf "$work"' EXIT
mkdir "$work/subjects"
build "$repo" ./cmd/shoal "$work/shoal"
build "$repo" ./test/floor "$work/floor"
build "$repo" ./test/flood "$work/flood"
for subject in "${subjects[@]}"; do prepare "${subject%%=*}" "${subject#*=}"; done
[[ -z $cores ]] || taskset -cp "$cores" $$ >/dev/null

for run in $(seq "$runs"); do
	for row in $rows; do
		if [[ $row == floor ]]; then
			take machine floor
			continue
		fi
		for subject in "${subjects[@]}"; do take "${subject%%=*}" "$row"; done
	done
done
echo "Runs: $runs; cores: $(nproc); enclosures: $enclosures; $(date -u +%F)."
echo
table
