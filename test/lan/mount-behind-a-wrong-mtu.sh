#!/bin/bash
# The path between a native mount and one of three front-ends loses large packets, and carries small ones, as with a wrong MTU.
# Programs must go on through the other two.
#
# The first argument is what the programs do: "write" or "read". The second is which of the mount's packets are lost:
# "sent", "received" or "both". Run as root from the project's root. It needs FUSE, iproute2, nft and curl, and takes about 20 s.
frontend_flags() { echo --nfs "10.0.2.10$1:2049"; }
source test/lan/lan.bash

"$shoal" export add / --network 10.0.2.0/24 --no-root-squash >/dev/null
# Otherwise a veth carries a whole request as one packet.
for name in client fe0; do on $name ip link set eth0 gso_max_segs 1; done
mkdir $tmp/mnt
on client "$shoal" mount -o write-behind --log-file $tmp/mount.log nfs://10.0.2.101/b $tmp/mnt
programs=24 patience=40
file_write() { dd if=/dev/zero of="$1" bs=1M count=16 conv=fsync status=none; }
file_read() { dd if="$1" of=/dev/null bs=1M iflag=direct status=none; }
all_end() {
	local deadline=$((SECONDS + patience))
	rm -f $tmp/ended.*
	for n in $(seq $programs); do { "file_$1" "$tmp/mnt/file-$n" && touch "$tmp/ended.$n"; } & done
	until ended=$(find $tmp -maxdepth 1 -name 'ended.*' | wc -l) && ((ended == programs)); do
		((SECONDS < deadline)) || return 1
		sleep 0.2
	done
}
lose() { on "$1" nft "table ip path { chain in { type filter hook input priority 0; ip saddr $2 ip length > 1400 drop; }; }"; }

all_end write || undecided "the control failed"
[[ $2 == received ]] || lose fe0 10.0.2.20
[[ $2 == sent ]] || lose client 10.0.2.100
all_end "$1" && exit 0
echo "WRONG: $((programs - ended)) of $programs programs have not ended after $patience s, while two front-ends are sound"
tail -n 3 $tmp/mount.log
exit 1
