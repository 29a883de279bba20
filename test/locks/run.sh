#!/bin/bash
# Tries locks between real clients: Linux's own, in virtual machines, and native mounts.
#
#   test/locks/run.sh [CHECK...]
#
#   contend:A:B     counters and sqlite on two clients, while front-ends are killed
#   freeze:A:B      the same, while front-ends are frozen and woken
#   hand-over:A:B   how soon a waiter gets a lock, and a wait that is interrupted
#   twins           two Linux clients with one host name, behind a NAT: an idle holder, and then as contend
#   reboot          a Linux client crashes with a lock, and boots again
#   pause           a mount keeps a lock for long, is paused until that has gone, and then writes
#
# A and B are each "mount" or "linux". By default all run, which takes about half an hour.
# It needs root, `test/clients/with-linux-nfs --install`, and Debian's iproute2, jq, nftables,
# nfs-common, rpcbind and python3-filelock. All that it starts is in namespaces of its own.
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)
if [[ $$ != 1 ]]; then
	exec unshare --net --mount --pid --mount-proc --fork --kill-child "$here/run.sh" "$@"
fi

checks=("$@")
((${#checks[@]})) || checks=({contend,freeze,hand-over}:{mount:mount,linux:linux,linux:mount} twins reboot pause)

mount -t tmpfs run /run
tmp=/run/shoal
mkdir $tmp
shoal=${SHOAL_BINARY:-$tmp/shoal}
[[ -x $shoal ]] || go build -C "$here/../.." -o "$shoal" ./cmd/shoal
export SHOAL_CLUSTER=$tmp/cluster.json
workload=(/usr/bin/python3 "$here/workload.py")

# On the one network, .1 has the enclosures and the native mounts, .2 to .4 float, the
# Linux clients are from .15, and the front-ends from .100.
net=10.0.2
frontends=3

die() { echo "FAIL  $*" >&2; tail -n 5 $tmp/*.log >&2; exit 1; }

eventually() {
	local deadline=$((SECONDS + 120))
	until "$@" >$tmp/eventually.log 2>&1; do
		((SECONDS < deadline)) || die "waited in vain for: $*"
		sleep 0.2
	done
}

start_enclosures() {
	ip link set lo up
	ip link add lan address 02:00:00:00:00:01 type bridge
	ip addr add $net.1/24 dev lan
	ip link set lan up
	head -c 32 /dev/urandom | base64 | install -m 600 /dev/stdin $tmp/key
	local e s servers=()
	for e in 0 1 2 3; do
		local common=(--key-file $tmp/key --cpus 2 --socket "@enc$e")
		"$shoal" enclosure --create --drive-size 1GiB --drive "$tmp/enc$e"a --drive "$tmp/enc$e"b --admin ":92${e}9" "${common[@]}" 2>$tmp/enc$e.out &
		for s in 0 1; do
			"$shoal" server --listen "$net.1:91$e$s" --admin ":92$e$s" "${common[@]}" 2>"$tmp/server$e$s.out" &
		done
		servers+=("$net.1:91${e}0,$net.1:91${e}1")
	done
	eventually "$shoal" format --key-file $tmp/key --buffer-size 64MiB "${servers[@]}"
	echo "{\"seeds\": [\"$net.1:9100\"], \"key_file\": \"$tmp/key\"}" >"$SHOAL_CLUSTER"
	"$shoal" export add / --network $net.0/24 --no-root-squash >/dev/null
	"$shoal" address add $net.2-$net.4 >/dev/null
}

start_frontend() {
	ip netns exec "fe$1" "$shoal" frontend --name "fe$1" --floating-interface eth0 --floating-check none --portmap :111 \
		--seed $net.1:9100,$net.1:9110 --key-file $tmp/key --cpus 2 2>>"$tmp/fe$1.log" &
	echo $! >"$tmp/fe$1.pid"
	disown
}

add_frontend() {
	ip netns add "fe$1"
	ip link add "fe$1" master lan up type veth peer eth0 netns "fe$1"
	ip -n "fe$1" addr add "$net.10$1/24" dev eth0
	ip -n "fe$1" link set eth0 up
	ip -n "fe$1" link set lo up
	start_frontend "$1"
}

is_settled() { [[ $("$shoal" address list --json | jq '[.[].frontend | select(. != null and . != "")] | unique | length') == "$frontends" ]]; }

# upset_frontends KILL|STOP signals one after another until $tmp/enough exists, and says how many.
upset_frontends() {
	local faults=0
	until sleep 2 && [[ -e $tmp/enough ]]; do
		local victim=$((faults++ % frontends))
		kill "-$1" "$(<$tmp/fe$victim.pid)"
		sleep 3
		if [[ $1 == KILL ]]; then start_frontend $victim; else kill -CONT "$(<$tmp/fe$victim.pid)"; fi
	done
	rm $tmp/enough
	echo "  $faults front-ends got SIG$1 meanwhile"
}

mount_natively() {
	mkdir -p "$tmp/mount$1"
	"$shoal" mount --foreground "nfs://$net.10$1:2049/" "$tmp/mount$1" 2>>"$tmp/mount$1.log" &
	echo $! >"$tmp/mount$1.pid"
	eventually mountpoint "$tmp/mount$1"
}

# on KIND N DIR ARGUMENT... runs the workload on the Nth client of a kind. It takes over its shell.
on() {
	local kind=$1 n=$2 dir=$3
	shift 3
	if [[ $kind == mount ]]; then
		mkdir -p "$tmp/mount$n/$dir"
		exec "${workload[@]}" "$tmp/mount$n/$dir" "$@"
	fi
	boot "$n" bash -c 'mkdir -p "$1" && exec "${@:2}"' - "/mnt/shoal/$dir" "${workload[@]}" "/mnt/shoal/$dir" "$@"
}

# boot N COMMAND... starts the Nth Linux client as a distribution would, mounts with the
# documented line, and runs a command. What statd must remember is kept in /mnt/0.
# If $TWIN is set, it takes the host name and the server's address from that client.
boot() {
	local start='
		hostname "linux${TWIN:-$1}" && ip route add "$2.0/24" dev eth0 && mount -t tmpfs run /run
		echo "127.0.0.1 localhost $(hostname)" >/etc/hosts
		state=/mnt/0/statd$1
		mkdir -p /run/rpcbind /mnt/shoal $state/sm $state/sm.bak
		rpcbind && sm-notify -P $state 2>/dev/null && rpc.statd --no-notify -P $state 2>/dev/null
		mount -t nfs -o vers=3,tcp,lookupcache=positive "$2.$((3 + ${TWIN:-$1})):/" /mnt/shoal
		exec "${@:3}"'
	NFS_GUEST_TAP=linux$1 NFS_GUEST_ADDRESS=$net.$((15 + $1)) NFS_GUEST_MEM=512 \
		exec "$here/../clients/with-linux-nfs" 2049 / -- bash -ec "$start" - "$1" $net "${@:2}"
}

# on_both ROLE A B runs the workload on two clients, in a directory named after the check.
on_both() {
	on "$2" 0 "${check//:/-}" "$1" 0 &
	local first=$!
	on "$3" 1 "${check//:/-}" "$1" 1 &
	local second=$! ended
	wait -n -p ended $first $second || die "$check"
	wait $((first + second - ended)) || die "$check"
}

locks_are() { [[ $("$shoal" locks list --json | jq length) == "$1" ]]; }

contend_under() {
	upset_frontends "$1" &
	local faults=$!
	on_both contend "$2" "$3"
	touch $tmp/enough
	wait $faults
}

check_contend() { contend_under KILL "$@"; }
check_freeze() { contend_under STOP "$@"; }
check_hand-over() { on_both hand-over "$@"; }

on_frontends() {
	local n
	for n in $(seq 0 $((frontends - 1))); do ip netns exec "fe$n" "$@"; done
}

check_twins() {
	on_frontends nft "table ip twins { chain hide { type nat hook input priority 100; ip saddr $net.16 meta l4proto tcp snat to $net.15:600-660; }; }"
	TWIN=0 on_both idle linux linux
	TWIN=0 contend_under KILL linux linux
	on_frontends nft delete table ip twins
}

check_reboot() {
	on linux 0 reboot hold >$tmp/hold.out &
	eventually grep holding $tmp/hold.out
	kill $! && wait $! || true
	sleep 1
	"$shoal" locks list | sed 's/^/  /'
	locks_are 1 || die "the lock of a client that is down has gone"
	boot 0 sleep 600 &
	eventually locks_are 0
	kill $! && wait $! || true
}

check_pause() {
	on mount 0 pause hold >$tmp/hold.out &
	local holder=$!
	eventually grep holding $tmp/hold.out
	sleep 30
	locks_are 1 || die "a mount that is running has lost its lock"
	kill -STOP "$(<$tmp/mount0.pid)"
	(on mount 1 pause take)
	kill -USR1 $holder
	kill -CONT "$(<$tmp/mount0.pid)"
	wait $holder || die "the paused mount"
	tail -n +2 $tmp/hold.out
	[[ $(ls $tmp/mount1/pause) == held && ! -s $tmp/mount1/pause/held ]] || die "the paused mount has changed something"
}

start_enclosures
for n in $(seq 0 $((frontends - 1))); do add_frontend "$n"; done
eventually is_settled
for n in 0 1; do
	ip tuntap add linux$n mode tap
	ip link set linux$n master lan up
	[[ ${checks[*]} != *mount* && ${checks[*]} != *pause* ]] || mount_natively $n
done

for check in "${checks[@]}"; do
	echo "$check"
	IFS=: read -ra words <<<"$check"
	"check_${words[0]}" "${words[@]:1}"
	eventually is_settled
	eventually locks_are 0
done
"$shoal" fsck
