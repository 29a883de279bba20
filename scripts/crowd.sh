#!/bin/bash
# Measures whether many front-ends serve the main job as well as a few do.
#
#   scripts/crowd.sh [OPTION...] [NAME=SUBJECT@FRONTENDS...]
#
# A SUBJECT is "." for this tree, a git ref, or a shoal binary. The last subject is
# judged, and the first is its reference. The default is:
# reference=0f42d24@4 current=.@80
#
#   --rows LIST        the rows to run (default: stall, large, and those from "creates" on)
#       stall          ten checkpoints on drives of 1 GiB, and the space they take
#       full           "stall", and then ten more with the cluster 80% full
#       large          three checkpoints on drives of 64 GiB, and the space they take
#       cycle          three checkpoints, the reads beside them, and their CPU
#       files          files of 4 KiB in one directory, twice; messages and CPU of the second
#       storms         the worst of ten new directories; S3 only
#       overwrite      synced writes of 4 KiB into a file each, and into one; not S3
#       read           shuffled samples, streamed shards, and one file for all
#       single         one client writes 1 GiB, and reads it back
#       creates        files of 4 KiB in one directory, in 128, and in one each
#       naming         the same in one directory, with increasing and random names
#       rename         the same by write-then-rename; not S3
#       list           100,000 new names, and their directory once they are deleted
#       metadata       lookups with 5% of writes, against lookups alone
#       replace        16 clients rename onto one name, through 8 front-ends
#       small          stall and creates, every subject with 3 front-ends over 4
#   --protocols LIST   default "nfs s3". "mount" is system calls on the subject's
#                      native mounts with write-behind, and "leased" the same with
#                      trust-clock. Both need root, and skip a subject without them
#   --mounts N         how many mounts share the clients (default 64). One address
#                      has privileged ports for about 110
#   --skew S           the k'th front-end gets 1/k^S of the NFS and S3 clients
#                      (default 0). Mounts choose front-ends by themselves
#   --runs N           runs of each subject, taken in turn (default 3)
#   --rounds N         checkpoints of "stall" and "full" (default 10)
#   --duration TIME    length of each storm or mix (default 4s)
#   --storms N         directories of "storms" (default 10)
#   --load PROGRAM     the shoal whose bench makes the load (default: this tree's)
#   --flags FLAGS      further flags for every `shoal bench`
#   --enclosures N     default 24
#   --cores LIST       pin servers and load to these cores, as for taskset
#   --dir DIR          put the drives under DIR (default /dev/shm)
#   --out DIR          keep results and logs there (default crowd-results/TIME)
#   --deadline TIME    a workload that takes longer has failed (default 10m)
#   --fresh            give every row a new cluster. Otherwise the rows from
#                      "files" to "replace" share one in each run
#   --smoke            tiny sizes, to try out the script
#
# This tree's `shoal bench` loads every subject. The status is 1 if a workload
# failed; a missed target only shows in the table. Needs Go, git and jq. Drives keep
# the memory that they have once used, so the checkpoints need up to 75 GB in DIR.
set -euo pipefail

repo=$(cd "$(dirname "$0")/.." && pwd)
source "$repo/scripts/subjects.sh"
rows='stall large creates naming rename list metadata replace small'
protocols='nfs s3' runs=3 rounds=10 enclosures=24 cores='' dir=/dev/shm deadline=10m
duration=4s storms=10 load='' flags='' mounts=64 skew=0
out=crowd-results/$(date -u +%FT%H%M%S)
subjects=() fresh=false smoke=false

while (($#)); do
	case $1 in
	--rows | --protocols | --runs | --rounds | --enclosures | --cores | --dir | --out | --deadline | --duration | --storms | --load | --flags | --mounts | --skew)
		printf -v "${1#--}" %s "${2?$1 needs a value}"
		shift
		;;
	--fresh | --smoke) printf -v "${1#--}" true ;;
	-h | --help) exec sed -n '2,/^set/s/^# \?//p' "$0" ;;
	[^-]*=*@[0-9]*) subjects+=("$1") ;;
	*) die "what is '$1'? See --help" ;;
	esac
	shift
done
((${#subjects[@]})) || subjects=(reference=0f42d24@4 current=.@80)
rows=${rows//,/ } protocols=${protocols//,/ }

drive=1GiB large_drive=64GiB size=4GiB writers=2000 names=100000 settle=10s corpus=()
shards=32 single=1GiB
if $smoke; then
	drive=256MiB large_drive=1GiB size=32MiB writers=20 duration=300ms names=500 settle=1s rounds=2 mounts=2
	corpus=(--files 100) shards=2 single=32MiB
fi

# ---- The rows. Each prints one JSON document with a summary.

row_stall() { train --rounds "$rounds" --settle "$settle"; }
row_large() { train --rounds 3 --settle "$settle"; }
row_cycle() { train --rounds 3 --keep; }
row_overwrite() { bench overwrite --duration "$duration"; }
row_read() { bench read "${corpus[@]}" --shards "$shards" --duration "$duration"; }
row_single() { bench single --size "$single"; }
row_creates() { creates --kinds rank --spreads one,shared,many; }
row_naming() { creates --kinds increasing,random --spreads one,many; }
row_rename() { creates --kinds rename --spreads one,many; }
row_metadata() { bench metadata "${corpus[@]}" --baseline --duration "$duration" --keep; }

# The cluster has just run "stall", whose median is the mark.
row_full() {
	train --rounds "$rounds" --settle "$settle" --fill 0.8 |
		jq --slurpfile empty "$(result_of stall).json" \
			'.summary += {worst_to_empty: (.summary.stall_worst_s / ($empty[0].summary.stall_median_s // nan))}'
}

# A new cluster's first storm is much slower than any later one.
row_files() {
	{ creates --kinds rank --spreads one --keep && creates --kinds rank --spreads one; } |
		jq -s '{summary: (.[1].summary + {first_per_s: .[0].summary.rank_one_creates_per_s}), retries: map(.retries) | add, runs: .}'
}

row_storms() {
	for _ in $(seq "$storms"); do creates --kinds rank --spreads one --keep || exit; done |
		jq -s 'map(.summary.rank_one_creates_per_s) as $rates
			| {summary: {worst_per_s: ($rates | min), best_per_s: ($rates | max)}, retries: map(.retries) | add, runs: .}'
}

row_list() {
	creates --kinds rank --spreads one --files "$names" --file-size 0 |
		jq '.summary += {list_s: .summary["rank_\(.protocol)_list_s"], list_emptied_s: .summary["rank_\(.protocol)_list_emptied_s"]}'
}

row_replace() {
	bench replace --duration "$duration" --frontends "$(jq -r '[.frontends[:8][].name] | join(",")' "$cluster")"
}

row_small() {
	{ train --rounds 3 && creates --kinds rank --spreads one,many; } |
		jq -s '{summary: map(.summary) | add, retries: map(.retries) | add, runs: .}'
}

bench() {
	local route=(--protocol "$protocol" --skew "$skew")
	if through_mounts; then route=(--protocol posix --mounts "$(seq -s, -f "$work/mounts/%g" "$mounts")"); fi
	"${load:-$work/shoal}" bench --cluster "$cluster" "${route[@]}" --json --deadline "$deadline" $flags "$@"
}

train() { bench train "${corpus[@]}" --size "$size" --writers "$writers" --small-files 8 "$@"; }
creates() { bench creates --writers "$writers" --file-size 4KiB --duration "$duration" "$@"; }

# ---- The table.

# Each line is: row | figure | label | target | the target as a test. The test sees
# the last subject's median as . and its runs as $runs, and the first's median as $reference.
figures='
stall|stall_median_s|Checkpoint stall, s|1.5 x reference|. <= 1.5 * $reference
stall|stall_worst_to_median|Worst round against the median|1.5|. <= 1.5
stall|retries|Requests sent again|none|$runs | max == 0
stall|space_taken_mb|Space in use, MB
stall|space_to_live|Space in use against live data
full|worst_to_empty|80% full: worst round against the empty median|1.5|. <= 1.5
full|stall_median_s|80% full: checkpoint stall, s
full|retries|80% full: requests sent again
full|full_share|80% full: share in use at the end
full|space_to_live|80% full: space in use against live data
large|stall_median_s|Large drives: checkpoint stall, s|1.5 x reference|. <= 1.5 * $reference
large|retries|Large drives: requests sent again|none|$runs | max == 0
large|space_taken_mb|Large drives: space in use, MB
large|space_to_live|Large drives: space in use against live data
cycle|stall_median_s|Three checkpoints: median stall, s
cycle|stall_worst_s|Three checkpoints: worst stall, s
cycle|read_p99_during_ms|Three checkpoints: read p99 meanwhile, ms
cycle|save_cpu_s_per_gb|Three checkpoints: CPU of the nodes for a GB, s
cycle|restore_median_s|Three checkpoints: restore, s
cycle|delete_median_s|Three checkpoints: delete, s
cycle|retries|Three checkpoints: requests sent again|none|$runs | max == 0
files|first_per_s|Files/s in one directory, the first time
files|rank_one_creates_per_s|Files/s in one directory
files|rank_one_create_messages|Messages for a file
files|rank_one_create_cpu_us|CPU for a file, µs
files|rank_one_deletes_per_s|Deletes/s in that directory
files|rank_one_delete_messages|Messages for a delete
files|retries|Files: requests sent again|none|$runs | max == 0
storms|worst_per_s|PUTs/s in the worst new directory
storms|best_per_s|PUTs/s in the best
storms|retries|Storms: requests sent again|none|$runs | max == 0
overwrite|separate_writes_per_s|Overwrites/s, a file each
overwrite|separate_write_messages|Messages for such a write
overwrite|shared_writes_per_s|Overwrites/s of one file
overwrite|shared_write_messages|Messages for such a write
read|samples_mb_per_s|Samples, MB/s
read|samples_p99_ms|Samples: p99, ms
read|shards_mb_per_s|Shards, MB/s
read|shared_mb_per_s|One file for all, MB/s
single|write_mb_per_s|One client writes, MB/s
single|read_mb_per_s|One client reads, MB/s
creates|rank_many_creates_per_s|Files/s, a directory each
creates|rank_one_creates_per_s|Files/s, one directory|half the reference|. >= $reference / 2
creates|rank_creates_share|One directory against one each|0.8|. >= 0.8
creates|rank_shared_creates_per_s|Files/s, 128 shared directories
creates|rank_shared_creates_share|128 directories against one each|0.55|. >= 0.55
creates|rank_many_deletes_per_s|Deletes/s, a directory each
creates|rank_one_deletes_per_s|Deletes/s, one directory
creates|rank_deletes_share|Deletes: one directory against one each|0.6|. >= 0.6
creates|rank_shared_deletes_share|Deletes: 128 directories against one each
naming|increasing_one_creates_per_s|Files/s, increasing names|half the reference|. >= $reference / 2
naming|increasing_creates_share|Increasing names against a directory each|0.8|. >= 0.8
naming|random_one_creates_per_s|Files/s, random names|half the reference|. >= $reference / 2
naming|random_creates_share|Random names against a directory each|0.8|. >= 0.8
rename|rename_one_creates_per_s|Write-then-renames/s, one directory
rename|rename_creates_share|Write-then-rename against a directory each|0.55|. >= 0.55
list|list_s|Listing new names, s|2 x reference|. <= 2 * $reference
list|list_emptied_s|Listing once they are deleted, s|2|. <= 2
metadata|lookups_alone_per_s|Lookups/s alone
metadata|ops_per_s|Operations/s with 5% writes
metadata|op_messages|Messages for such an operation
metadata|mix_share|With 5% writes, against lookups alone|0.7|. >= 0.7
replace|replaces_per_s|Renames/s onto one name
replace|slowest_s|Slowest rename onto one name, s|1|. <= 1
small|stall_median_s|3 over 4: checkpoint stall, s|1.1 x reference|. <= 1.1 * $reference
small|rank_one_creates_per_s|3 over 4: files/s, one directory|0.9 x reference|. >= 0.9 * $reference
small|rank_many_creates_per_s|3 over 4: files/s, a directory each|0.9 x reference|. >= 0.9 * $reference'

table() {
	local row figure label target test
	printf '| Median (every run) | Protocol |%s Target | Met |\n' "$(printf ' %s |' "${subjects[@]}")"
	printf '|---|---|%s---|---|\n' "$(printf -- '---|%.0s' "${subjects[@]}")"
	while IFS='|' read -r row figure label target test; do
		jq -rs --arg row "$row" --arg figure "$figure" --arg title "$label" --arg target "$target" "$short"'
			def median: sort | (.[(length - 1) / 2 | floor] + .[length / 2 | floor]) / 2;
			def complete: length > 0 and all(. != null);
			def cell:
				"(\(map(if . == null then "failed" else short end | tostring) | join(", ")))" as $all
				| map(numbers) | if length > 0 then "**\(median | short)** \($all)" else $all end;
			def verdict($references):
				if $target == "" then ""
				elif complete | not then "NO"
				elif ($target | test("reference")) and ($references | complete | not) then "?"
				else . as $runs | ($references | map(numbers) | if length > 0 then median else null end) as $reference
				| median | if ('"${test:-true}"') then "yes" else "NO" end
				end;
			map(select(.row == $row)) | sort_by(.run) | group_by(.protocol)[] | . as $group
			| [$ARGS.positional[] as $name | $group | map(select(.subject == $name) | .summary[$figure])]
			| .[0] as $references
			| [$title, ($group[0].protocol | ascii_upcase), (.[] | cell), $target, (last | verdict($references))]
			| "| \(join(" | ")) |"
		' "$out"/*.json --args "${subjects[@]%%=*}"
	done <<<"$figures"
}

# ---- The subjects.

# start_cluster ROW: starts the present subject in the shape that the row needs.
start_cluster() {
	local shape=(--frontends "$frontends" --enclosures "$enclosures" --drive-size "$drive" --buffer-size 32MiB)
	case $1 in
	large) shape+=(--drive-size "$large_drive") ;;
	small) shape=(--frontends 3 --enclosures 4) ;;
	esac
	"$work/subjects/$name" up --dir "$drives/cluster" --base-port 0 "${shape[@]}" >&2 &
	up_pid=$!
	local limit=$((SECONDS + 300))
	until [[ -f $cluster ]]; do
		kill -0 "$up_pid" && ((SECONDS < limit)) || return 1
		sleep 0.2
	done
}

through_mounts() { [[ $protocol == mount || $protocol == leased ]]; }
mount_offers() { [[ $("$work/subjects/$name" mount --help 2>&1) == *"$1"* ]]; }

# can_take ROW: whether the row has a meaning for the present protocol and subject.
can_take() {
	case $1-$protocol in
	rename-s3 | overwrite-s3) false ;;
	storms-*) [[ $protocol == s3 ]] ;;
	*-mount) mount_offers --write-behind ;;
	*-leased) mount_offers --trust-clock ;;
	esac
}

start_mounts() {
	through_mounts || return 0
	local address number options=(--foreground --write-behind) limit=$((SECONDS + 60))
	if mount_offers --trust-clock; then options+=(--trust-clock="$([[ $protocol == leased ]] && echo true || echo false)"); fi
	address=$(jq -r '.frontends[0].nfs' "$cluster")
	for number in $(seq "$mounts"); do
		mkdir -p "$work/mounts/$number"
		"$work/subjects/$name" mount "nfs://$address/" "$work/mounts/$number" "${options[@]}" >&2 &
		mount_pids+=($!)
	done
	until (($(grep -cF " $work/mounts/" /proc/self/mounts) == mounts)); do
		((SECONDS < limit)) || return 1
		sleep 0.2
	done
}

# A mount that a failed row has left busy is detached and killed.
stop_mounts() {
	((${#mount_pids[@]})) || return 0
	if ! printf '%s\0' "$work"/mounts/* | xargs -0 -P 0 -n 1 umount -c 2>/dev/null; then
		kill -KILL "${mount_pids[@]}" 2>/dev/null || true
		umount -cl "$work"/mounts/* 2>/dev/null || true
	fi
	wait "${mount_pids[@]}" || true
	mount_pids=()
}

stop_cluster() {
	stop_mounts
	[[ -n $up_pid ]] || return 0
	kill "$up_pid" 2>/dev/null || true
	wait "$up_pid" || true
	up_pid=
	rm -rf "$drives/cluster"
}

# A row runs in the background, in a process group of its own, so that a signal to
# this script is acted on at once and can end all that the row has started.
run_row() {
	local status=0
	set -m
	"row_$1" </dev/null &
	row_pid=$!
	set +m
	wait "$row_pid" || status=$?
	row_pid=
	return $status
}

clean_up() {
	[[ -z $row_pid ]] || kill -KILL -- "-$row_pid" 2>/dev/null || true
	stop_cluster
	rm -rf "$work" "$drives"
}

result_of() { echo "$out/$1-$protocol-$name-$run"; }

# take ROW: records one run, on the cluster that is up or else on a new one. A
# failure is a result too.
take() {
	local file began=$SECONDS stolen_before stolen_s
	file=$(result_of "$1") stolen_before=$(stolen)
	echo -n "run $run of $runs: $1, $protocol, $name:" >&2
	if ! { { [[ -n $up_pid ]] || start_cluster "$1"; } && start_mounts && run_row "$1" >"$work/result"; } 2>"$file.log"; then
		echo -n " failed; see $file.log" >&2
		echo '{"failed": true}' >"$work/result"
		status=1
		find "$drives" -name '*.log' -exec tail -v -n 200 {} + >"$file.nodes.log"
		stop_cluster
	fi
	stop_mounts
	stolen_s=$(($(stolen) - stolen_before))
	jq --arg subject "$name" --arg row "$1" --arg protocol "$protocol" --argjson run "$run" --argjson stolen_s $stolen_s \
		'. + {$subject, $row, $protocol, $run, $stolen_s} | .summary += {retries}' "$work/result" >"$file.json"
	jq -j --arg figures "$figures" "$short"'
		. as $run | $figures | split("\n")[] | split("|") | select(.[0] == $run.row)
		| .[1] | " \(.)=\($run.summary[.] | numbers | short)"
	' "$file.json" >&2
	echo " ($((SECONDS - began)) s; the host withheld $stolen_s s of CPU)" >&2
}

chosen() { [[ " $rows " == *" $1 "* ]]; }

# take_all: one run of every chosen row, for the present subject.
take_all() {
	local row
	# Checkpoints get new clusters, since what earlier runs left would count as space in use.
	for protocol in $protocols; do
		for row in stall large cycle small; do
			chosen $row && can_take $row || continue
			take $row
			if [[ $row == stall ]] && chosen full; then take full; fi
			stop_cluster
		done
	done
	for row in files storms overwrite read single metadata replace creates naming rename list; do
		chosen $row || continue
		for protocol in $protocols; do
			can_take $row || continue
			take $row
			if $fresh; then stop_cluster; fi
		done
	done
	stop_cluster
}

# ---- The comparison.

for tool in go git jq; do command -v $tool >/dev/null || die "install $tool first"; done
for row in $rows; do declare -F "row_$row" >/dev/null || die "there is no row '$row'"; done
if chosen full; then rows+=' stall'; fi
[[ ! -e $out ]] || die "$out exists; remove it, or choose another --out"
[[ -z $cores ]] || taskset -cp "$cores" $$ >/dev/null

# Programs stay off the tmpfs, which may not let them run.
work=$(mktemp -d -t shoal-crowd.XXXXXX)
drives=$(mktemp -d "$(realpath "$dir")/shoal-crowd.XXXXXX")
cluster=$drives/cluster/cluster.json up_pid='' row_pid='' mount_pids=()
trap clean_up EXIT
mkdir -p "$work/subjects" "$out"
[[ -n $load && ${subjects[*]} != *=.@* ]] || build "$repo" "$work/shoal"
for subject in "${subjects[@]}"; do
	source=${subject#*=}
	prepare "${subject%%=*}" "${source%@*}"
done

status=0
for run in $(seq "$runs"); do
	for subject in "${subjects[@]}"; do
		name=${subject%%=*} frontends=${subject##*@}
		take_all
	done
done
{
	echo "Runs: $runs; enclosures: $enclosures; cores: $(nproc); $(date -u +%F); load from $(git -C "$repo" describe --always --dirty 2>/dev/null || echo this tree)."
	echo
	table
} | tee "$out/table.md"
exit $status
