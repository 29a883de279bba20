# What nfs.sh and s3.sh share: their arguments, packages, cluster and report.
#
# A suite calls prepare, start_cluster and run_checks, and defines "run CHECK".
set -euo pipefail
suite=$(basename "$0" .sh)
here=$(cd "$(dirname "$0")" && pwd)
export REPO=${here%/test/clients}

die() { echo "$suite.sh: $*" >&2; exit 1; }

install=${CI-}
if [[ ${1-} == --install ]]; then install=true; shift; fi
checks=("$@")
((${#checks[@]})) || mapfile -t checks < <(basename -s .sh "$here/$suite"/*.sh)

# installing COMMAND... lets suites that run side by side take turns with apt.
installing() { flock "$here/harness.bash" "$@"; }

# prepare PACKAGE... makes sure of the Debian packages that the checks need.
prepare() {
	local package missing=()
	for package in jq "$@"; do
		[[ $package == awscli && -n $(type -P aws) ]] ||
			[[ $(dpkg-query -Wf '${db:Status-Status}' "$package" 2>/dev/null) == installed ]] ||
			missing+=("$package")
	done
	((${#missing[@]})) || return 0
	[[ $install == true ]] || die "missing ${missing[*]}: run again as root with --install"
	installing apt-get -qq update
	DEBIAN_FRONTEND=noninteractive installing apt-get -qq install -y --no-install-recommends "${missing[@]}"
}

# start_cluster starts two front-ends, A and B, and exports the ways to reach them.
start_cluster() {
	tmp=$(mktemp -d)
	trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$tmp"' EXIT
	export SHOAL=${SHOAL_BINARY:-$tmp/shoal} CLUSTER=$tmp/cluster/cluster.json
	[[ -x $SHOAL ]] || go build -C "$REPO" -o "$SHOAL" ./cmd/shoal
	"$SHOAL" up --dir "$tmp/cluster" --frontends 2 --drive-size 1GiB --base-port 0 >"$tmp/up.log" 2>&1 &
	until [[ -f $CLUSTER ]]; do
		kill -0 $! 2>/dev/null || die "the cluster did not start: $(<"$tmp/up.log")"
		sleep 0.1
	done

	unset AWS_PROFILE AWS_REGION AWS_SESSION_TOKEN
	publish PORT_A '.frontends[0].nfs | split(":")[1]'
	publish PORT_B '.frontends[1].nfs | split(":")[1]'
	publish S3_A '.frontends[0].s3'
	publish S3_B '.frontends[1].s3'
	publish AWS_ACCESS_KEY_ID .access_key
	publish AWS_SECRET_ACCESS_KEY .secret_key
	publish AWS_DEFAULT_REGION .region
}

publish() { export "$1=$(jq -r "$2" "$CLUSTER")"; }

report() {
	local started=$SECONDS
	mkdir "$tmp/$1" && cd "$tmp/$1"
	if run "$1" >"$tmp/$1.log" 2>&1; then
		echo "ok    $1 ($((SECONDS - started)) s)"
	else
		echo "FAIL  $1"$'\n'"$(tail -n 30 "$tmp/$1.log")"
		return 1
	fi
}

# run_checks runs the checks side by side, each in an empty directory, and then fsck.
run_checks() {
	local check pid running=() failed=0
	for check in "${checks[@]}"; do
		report "$check" &
		running+=($!)
	done
	for pid in "${running[@]}"; do wait "$pid" || failed=1; done
	"$SHOAL" fsck --cluster "$CLUSTER" || failed=1
	return $failed
}
