#!/bin/bash
# A client reaches one front-end through a tunnel, from an address that has no network around it, as with WireGuard.
# Its default route leads elsewhere. It must be able to mount. The control is a client without that route.
#
# Run as root from the project's root. It needs FUSE, iproute2 and curl, and takes about 20 s.
frontend_flags() { :; }
source test/lan/lan.bash

ip netns add laptop
ip link add tunnel netns laptop up type veth peer tunnel netns fe0
ip -n fe0 link set tunnel up
ip -n fe0 addr add 100.64.0.1/32 dev tunnel && ip -n fe0 route add 100.64.0.2 dev tunnel
ip -n laptop addr add 100.64.0.2/32 dev tunnel && ip -n laptop route add 100.64.0.1 dev tunnel
ip link add home up type bridge
plug laptop home eth0 192.168.1.20
"$shoal" export add / --network 100.64.0.0/10 --no-root-squash >/dev/null
sleep 3
mkdir $tmp/mnt
mounts() { on laptop timeout 30 "$shoal" mount nfs://100.64.0.1/b $tmp/mnt && echo hello >$tmp/mnt/file && umount $tmp/mnt; }

mounts || undecided "the control cannot mount"
ip -n laptop route add default via 192.168.1.1
mounts || { echo "WRONG: it cannot mount" && exit 1; }
echo "it mounts"
