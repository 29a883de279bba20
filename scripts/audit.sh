#!/usr/bin/env bash
# Checks the promises: records what clients send and get back while nodes fail under load.
#
#   scripts/audit.sh SEED [PART...]
#
# With no PART it runs them all, in turn. Most take under 8 minutes on 8 cores, with one
# cluster at a time, and parts may run side by side.
#
#   control    every drive is rolled back, and the checker must notice
#   unstable   large files with UNSTABLE writes, over NFS and mounts, while front-ends fail
#   restarts   drives and enclosures come back as old copies, and then two more are lost
#   projects   usage, quota, rm -r and the trash, while front-ends fail
#   locks      locks between mounts, while front-ends and mounts fail
#   storms     all faults at random, with mounts and large files, in a project
#   durable    mounts with no options, and with trust-clock, through storms and lost front-ends
#   outages    the same, with an enclosure among the faults
#   wide       each fault among 16 front-ends, while crowds fill directories
#   drives     two drives emptied or rolled back, and then two more, with large files
#   rot        the same with flipped bits
#   crashes    the same in a crash of everything
#   power      the power of enclosures is cut, on ext4 and XFS; needs loop devices and mkfs.xfs
#   operator   drives in the wrong places, and what "healthy" means
#   hardware   servers and enclosures lost, within the budget and beyond it; a server that loses packets
#   stale      requests that frozen or cut-off front-ends carry out late
#   backoff    requests that TCP holds through two cuts, or through a one-way cut
#   late       requests that are overtaken within 200 ms, resent, or refused and then let go
#   repair     outages, drains and bad servers, together with faults of drives
#   commands   drain and grow are killed or paused, and run again, while nodes fail and drives are lost
#   dead       drives die, and are not replaced, for as long as status allows
#   unwritable the disks of running enclosures refuse writes, and leave some half done
#   slow       slow drives, slow servers, and links that stutter
#   resent     odd writes and truncations, sent again much later, while front-ends fail
#   rejoin     front-ends are evicted again and again
#   ends       a front-end stops just after an ack, and a mount is killed
#   manifests  conditional puts, copies and completions race for a key, while front-ends fail
#   links      files with several names are replaced, copied, written and deleted, while front-ends fail
#   packing    the metadata is kept full, and is packed, while front-ends fail
#   networks   floating addresses and the balancer; takes 15 minutes, and needs haproxy, nft and sm-notify
#   lasting    a reader besieges the locks, and a mount is cut off, each for minutes
#   ordinary   no fault: removed trees, appends, and what one protocol shows of the other
#   overlaps   listings, tags, conditions and the trash, while other clients change the same keys
#   stranded   a restart on a full host; a front-end whose seeds have died
#   timed      how soon a mount shows a change
#   snapshots  snapshots and clones of a busy project, while every kind of node fails
#   clones     large files and ranges of them are cloned, and outlive their source, while nodes fail
#   lingering  files that mounts have open are replaced and deleted, while nodes and mounts fail
#   leases     leased directories are renamed, while nodes and mounts fail
#   mappings   mapped pages are written elsewhere, while nodes and mounts fail
#   limits     limits on a project's rate and on its deleted data, while nodes fail
#   grants     a key's prefix is withdrawn, and the key expires, while nodes fail
#   judge      no healthy enclosure is avoided, and those that flap lose nothing
#   clocks     the enclosures' clocks are skewed and stepped, while nodes fail
#   space      a full cluster and a full host
#   cycle      the training cycle, races, and a rolling upgrade
#
# It prints a line for each part, and exits with 1 if any failed or skipped a test. The full output,
# and the nodes' logs of a test that failed, go to $AUDIT_LOGS, or else to a new directory.
# With $AUDIT_COMMIT, this tree's tests run on that commit's build, which shows what they catch.
# Needs Go, root and FUSE, and 8 GiB in $TMPDIR for each part that runs at once.
set -uo pipefail
[[ ${1-} =~ ^[0-9]+$ ]] || { sed -n '2,/^set/s/^# \?//p' "$0" >&2; exit 2; }
cd "$(dirname "$0")/.."
seed=$1
parts=("${@:2}")
((${#parts[@]})) || parts=(control unstable restarts projects locks storms durable outages wide drives rot crashes power operator hardware stale backoff late repair commands dead unwritable slow resent rejoin ends manifests links packing networks lasting ordinary overlaps stranded timed snapshots clones lingering leases mappings limits grants judge clocks space cycle)

# A test that cannot mount is skipped, which must not pass for an audit.
((EUID == 0)) && [[ -c /dev/fuse ]] || { echo "audit.sh needs root and /dev/fuse" >&2; exit 2; }

# faults PACKAGE FLAG... runs tests of a package in test/faults.
faults() {
	go test "./test/faults/$1" -count 1 -v -timeout 15m -faults.all -faults.seed "$seed" -faults.logs "$logs" "${@:2}" || verdict=FAILED
}

# elsewhere PACKAGE FLAG... runs tests of a package in test, which take no seed.
elsewhere() {
	go test "./test/$1" -count 1 -v -timeout 30m "${@:2}" || verdict=FAILED
}

# A test that is marked as showing an open bug is always skipped here. scripts/open-bugs.sh runs it.
skipped_a_test() {
	(($(grep -c -e '--- SKIP' "$1") > $(grep -c -E ' (was not tried: run scripts/open-bugs.sh|is still open: )' "$1")))
}

# build_earlier COMMIT makes $SHOAL_BINARY run that commit's build. One that lacks the flag
# --write-behind is not given it: its mounts always write behind.
build_earlier() {
	mkdir "$build/source" && git archive "$1" go.mod go.sum cmd internal | tar -x -C "$build/source" || return
	go -C "$build/source" build -buildvcs=false -o "$SHOAL_BINARY" ./cmd/shoal || return
	export SHOAL_BINARY_IS_EARLIER=1
	[[ $("$SHOAL_BINARY" mount --help) == *--write-behind* ]] && return
	mv "$SHOAL_BINARY" "$SHOAL_BINARY.real"
	cat >"$SHOAL_BINARY" <<-'END'
		#!/usr/bin/env bash
		for argument; do shift; [[ $argument == --write-behind* ]] || set -- "$@" "$argument"; done
		exec "$0.real" "$@"
	END
	chmod +x "$SHOAL_BINARY"
}

part_control() { faults audit -audit -run Control; }
part_unstable() { faults audit -audit -run LargeFiles; }
part_restarts() { faults audit -audit -run OldCopies; }
part_projects() { faults audit -audit -run ^TestAProject; }
part_locks() { faults audit -audit -run '^TestLocks|LosesItsLock'; }
part_storms() { faults storm -run Storms/^two -faults.mounts 2 -faults.large -faults.project; }
part_durable() { faults storm -run Storms/^two -faults.mounts 2 -faults.large -faults.durable -faults.untrusted-clock; faults mounts -faults.durable -faults.untrusted-clock; faults mounts -faults.durable; }
part_outages() { faults storm -run Storms -skip Storms/^two -faults.mounts 2 -faults.large -faults.project; }
part_wide() { faults storm -run Crowds -wide; }
part_drives() { faults drives -run 'WhileRunning/(emptied|rolled)|WholeBudget' -faults.large; }
part_rot() { faults drives -run WhileRunning -skip 'WhileRunning/(emptied|rolled)' -faults.large; }
part_crashes() { faults drives -run Crash -faults.large; }
part_power() {
	# A mount namespace that another program makes meanwhile would keep the dead file systems, and a remount would find them again.
	local control apart=(-exec 'unshare --mount')
	control=$(faults power "${apart[@]}" -run Acked -power.faulty-disks)
	[[ $control == *'power cuts, which'*'--- FAIL'* ]] || { echo "$control"$'\n'"Disks that ignore flushes lost nothing."; verdict=FAILED; }
	for kind in ext4 xfs; do faults power "${apart[@]}" -power.cuts 20 -power.fs $kind; done
}
part_operator() { faults operator; }
part_hardware() { faults hardware -bad-server; }
part_stale() { for package in frontends abandoned impatient cutoff mounts; do faults $package -skip ^TestBackOff; done; }
part_backoff() { faults abandoned -back-off -run ^TestBackOff; }
part_late() { faults audit -audit -run ^TestLate; }
part_repair() { faults audit -audit -run ^TestRepair; }
part_commands() { faults audit -audit -run ^TestInterrupted; }
part_dead() { faults audit -audit -run ^TestDrivesDie; }
part_unwritable() { faults audit -audit -run ^TestUnwritable; }
part_slow() { faults audit -audit -run '^TestSlow|Stutter'; }
part_resent() { faults audit -audit -run ^TestResent; }
part_rejoin() { faults audit -audit -run ^TestEvicted; }
part_ends() { faults audit -audit -run '^TestStopping|^TestAKilledMount'; }
part_manifests() { faults audit -audit -run ^TestConditional; }
part_links() { faults audit -audit -run ^TestLinked; }
part_packing() { faults audit -audit -run ^TestFullMetadata; }
part_networks() { elsewhere lan -long; }
part_lasting() { elsewhere mount -lock-siege -long-outage -run 'AReadersUnlocks|AfterALongOutage'; }
part_ordinary() { faults audit -audit -run ^TestOrdinary; }
part_overlaps() { faults audit -audit -run ^TestOverlapping; }
part_stranded() { faults audit -audit -run ^TestStranded; }
part_timed() { elsewhere mount -timed -run ^TestTimed; }
part_snapshots() { faults audit -audit -run ^TestSnapshots; }
part_clones() { faults audit -audit -run ^TestCloned; faults snapshots; }
part_lingering() { faults audit -audit -run ^TestLingering; faults lingering; }
part_leases() { faults audit -audit -run ^TestLeased; }
part_mappings() { faults audit -audit -run ^TestMapLeases; }
part_limits() { faults audit -audit -run ^TestLimits; }
part_grants() { faults audit -audit -run ^TestGrants; }
part_judge() { faults audit -audit -run ^TestTheJudge; }
part_clocks() { faults audit -audit -run ^TestSkewed; }
part_space() { faults space -faults.rounds 2 -timeout 40m; }
part_cycle() { for package in cycle races directories upgrade; do faults $package; done; }

for part in "${parts[@]}"; do
	declare -F "part_$part" >/dev/null || { echo "there is no part '$part'; run $0 alone for the list" >&2; exit 2; }
done

logs=$(realpath "${AUDIT_LOGS:-$(mktemp -d)}") && mkdir -p "$logs" || exit
build=$(mktemp -d) || exit
trap 'rm -rf "$build"' EXIT
export SHOAL_BINARY=$build/shoal SHOAL_TESTS=full
if [[ ${AUDIT_COMMIT-} ]]; then
	build_earlier "$AUDIT_COMMIT" || exit
else
	go build -o "$SHOAL_BINARY" ./cmd/shoal || exit
fi
echo "commit ${AUDIT_COMMIT:-$(git describe --always --dirty)}, seed $seed, logs in $logs"

status=0
for part in "${parts[@]}"; do
	verdict=passed start=$SECONDS
	"part_$part" >"$logs/$part.log" 2>&1
	[[ $verdict == passed ]] && skipped_a_test "$logs/$part.log" && verdict=INCOMPLETE
	[[ $verdict == passed ]] || status=1
	awk -v head="$part $verdict in $((SECONDS - start)) s" '
		/ operations checked, / { clusters++; operations += $(NF - 5); wrong += $(NF - 2) }
		/^ +[0-9]+\.[0-9][0-9][0-9] / { phases++ }
		/reached: |--- (FAIL|SKIP)/ { sub(/^ *([a-z_]+\.go:[0-9]+: )?/, ""); notes = notes "\n    " $0 }
		END { printf "%s: %d clusters, %d phases, %d operations checked, %d objects wrong%s\n", head, clusters, phases, operations, wrong, notes }
	' "$logs/$part.log"
done
exit $status
