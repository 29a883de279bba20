#!/bin/bash
# Run real NFS clients against a cluster of its own, side by side.
#
#   test/clients/nfs.sh [--install] [CHECK...]
#
# A CHECK is a script in test/clients/nfs, without its .sh; by default all run.
# Those named linux-* run under the Linux kernel's client, which has two front-ends
# mounted independently, and get the same empty directory on each as $A and $B.
# Missing Debian packages are installed only with --install, or if CI=true.
source "$(dirname "$0")/harness.bash"

run() {
	local script=(bash -euxo pipefail "$here/nfs/$1.sh")
	if [[ $1 == linux-* ]]; then
		A=/mnt/0/$1 B=/mnt/1/$1 "$here/with-linux-nfs" "$PORT_A,$PORT_B" / -- \
			bash -c 'mkdir "$A" && exec "$@"' - "${script[@]}"
	else
		"${script[@]}"
	fi
}

prepare awscli fio git libnfs-utils python3-numpy python3-torch rclone
[[ $install != true ]] || installing "$here/with-linux-nfs" --install
start_cluster
run_checks
