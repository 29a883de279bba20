#!/bin/bash
# A client with the usual stateful firewall holds an NLM lock through a floating address, and reboots. Its report, which
# the real sm-notify makes, must release the lock. The control is the same through the front-end's own address.
#
# Run as root from the project's root. It needs nftables, nfs-common, iproute2, jq, curl and python3, and takes about 40 s.
frontend_flags() { echo --floating-interface eth0 --floating-check none --portmap :111; }
source test/lan/lan.bash

holders() { "$shoal" address list --json; }
is_even() { [[ $(holders | jq -c '[group_by(.frontend)[] | select(.[0].frontend != "") | length] | [length, min == max]') == '[3,true]' ]]; }
address_of() { holders | jq -r "map(select(.frontend == \"$1\"))[0].address"; }
"$shoal" export add / --network 10.0.2.0/24 --no-root-squash --any-port >/dev/null
"$shoal" address add 10.0.2.2-10.0.2.4 >/dev/null
eventually is_even
sleep 4
on client nft 'table inet firewall { chain input { type filter hook input priority 0; policy drop; ct state established,related accept; iif lo accept; }; }'

is_released() { # SERVER HOST
	on client python3 -c "import rpc; c = rpc.Client('$1', '$2'); assert c.lock(c.create('$2')) == 'granted'" || undecided "no lock"
	# What statd leaves in /var/lib/nfs.
	mkdir -p "$tmp/$2"/{sm,sm.bak}
	printf '\3\0\0\0' >"$tmp/$2/state"
	echo "0100007f 000186b5 00000003 00000010 $(printf %032d 0) $1 $2" >"$tmp/$2/sm/$1"
	on client timeout 25 sm-notify -d -f -P "$tmp/$2" >"$tmp/$2.log" 2>&1 || true
	[[ $("$shoal" locks list --host "$2" --json | jq length) == 0 ]]
}
is_released 10.0.2.100 control || undecided "the control failed"
echo "control: the reboot released the lock"
is_released "$(address_of fe0)" gpu-1 && echo "so it did through a floating address" && exit 0
echo "WRONG: the lock outlives the reboot. sm-notify asked for the port $(grep -c GETPORT $tmp/gpu-1.log) times, and got no answer"
"$shoal" locks list
exit 1
