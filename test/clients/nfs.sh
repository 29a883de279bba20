#!/bin/bash
# Run real NFS clients against a cluster of its own, side by side.
#
#   test/clients/nfs.sh [--install] [CHECK...]
#
# A CHECK is a script in test/clients/nfs, without its .sh; by default all run.
# Those named linux-* run under the Linux kernel's client, which has two front-ends
# mounted independently, and get the same empty directory on each as $A and $B.
# Missing Debian packages are installed only with --install, or if CI=true.
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)
packages=(awscli fio git jq libnfs-utils python3-numpy python3-torch)

die() { echo "nfs.sh: $*" >&2; exit 1; }

install=${CI-}
if [[ ${1-} == --install ]]; then install=true; shift; fi
checks=("$@")
((${#checks[@]})) || mapfile -t checks < <(basename -s .sh "$here"/nfs/*.sh)

missing=()
for package in "${packages[@]}"; do
	[[ $package == awscli && -n $(type -P aws) ]] ||
		[[ $(dpkg-query -Wf '${db:Status-Status}' "$package" 2>/dev/null) == installed ]] ||
		missing+=("$package")
done
if [[ $install == true ]]; then
	if ((${#missing[@]})); then
		apt-get -qq update
		DEBIAN_FRONTEND=noninteractive apt-get -qq install -y --no-install-recommends "${missing[@]}"
	fi
	"$here/with-linux-nfs" --install
elif ((${#missing[@]})); then
	die "missing ${missing[*]}: run again as root with --install"
fi

tmp=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$tmp"' EXIT

(cd "$here/../.." && go build -o "$tmp/shoal" ./cmd/shoal)
"$tmp/shoal" up --dir "$tmp/cluster" --frontends 2 --drive-size 1GiB --base-port 0 >"$tmp/up.log" 2>&1 &
until [[ -f $tmp/cluster/cluster.json ]]; do
	kill -0 $! 2>/dev/null || die "the cluster did not start: $(<"$tmp/up.log")"
	sleep 0.1
done
field() { jq -r "$1" "$tmp/cluster/cluster.json"; }

PORT_A=$(field '.frontends[0].nfs | split(":")[1]')
PORT_B=$(field '.frontends[1].nfs | split(":")[1]')
S3_B=$(field '.frontends[1].s3')
AWS_ACCESS_KEY_ID=$(field .access_key)
AWS_SECRET_ACCESS_KEY=$(field .secret_key)
AWS_DEFAULT_REGION=$(field .region)
export PORT_A PORT_B S3_B AWS_ACCESS_KEY_ID AWS_SECRET_ACCESS_KEY AWS_DEFAULT_REGION

run() {
	local script=(bash -euxo pipefail "$here/nfs/$1.sh")
	mkdir "$tmp/$1" && cd "$tmp/$1" || return
	if [[ $1 == linux-* ]]; then
		A=/mnt/0/$1 B=/mnt/1/$1 "$here/with-linux-nfs" "$PORT_A,$PORT_B" / -- \
			bash -c 'mkdir "$A" && exec "$@"' - "${script[@]}"
	else
		"${script[@]}"
	fi
}

report() {
	local started=$SECONDS
	if run "$1" >"$tmp/$1.log" 2>&1; then
		echo "ok    $1 ($((SECONDS - started)) s)"
	else
		echo "FAIL  $1"$'\n'"$(tail -n 30 "$tmp/$1.log")"
		return 1
	fi
}

running=()
for check in "${checks[@]}"; do
	report "$check" &
	running+=($!)
done
failed=0
for pid in "${running[@]}"; do wait "$pid" || failed=1; done
"$tmp/shoal" fsck --cluster "$tmp/cluster/cluster.json" || failed=1
exit $failed
