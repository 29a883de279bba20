#!/bin/bash
# A front-end that has had no client shares a switch with a monitor, and that switch loses its uplink. The monitor
# goes on probing the pool. That must not draw an address away from the client, which is on the other side.
#
# Run as root from the project's root. It needs iproute2, jq, curl and python3, and takes about a minute.
frontend_flags() { echo --floating-interface eth0 --floating-check none; }
source test/lan/lan.bash

holders() { "$shoal" address list --json; }
is_even() { [[ $(holders | jq -c '[group_by(.frontend)[] | select(.[0].frontend != "") | length] | [length, min == max]') == '[3,true]' ]]; }
has_yielded() { [[ $(holders | jq -c 'map(.frontend) | unique') == '["fe1","fe2"]' ]]; }
answers() { on client curl -s -m 1 -o /dev/null --noproxy '*' "$1:9000"; }
# A datagram makes its sender ask by ARP, and does not make it a client.
probe() { on "$1" python3 -c "import socket; socket.socket(type=socket.SOCK_DGRAM).sendto(b'', ('$2', 9))"; }

machine monitor 10.0.2.30
ip link add rack up type bridge
ip link add uplink master rack up type veth peer downlink
ip link set downlink master lan up
for port in fe0-lan monitor-lan; do ip link set $port master rack; done

"$shoal" address add 10.0.2.2-10.0.2.4 >/dev/null
eventually is_even
for address in $(holders | jq -r '.[] | select(.frontend != "fe0").address'); do eventually answers "$address"; done
probe fe0 10.0.2.30

ip link set uplink down
eventually has_yielded
for _ in {1..20}; do
	ip -n monitor neigh flush dev eth0
	for n in 2 3 4; do probe monitor 10.0.2.$n; done
	sleep 1
	[[ $(holders) != *'"fe0"'* ]] || { echo "WRONG: an address has gone back to the front-end that is cut off" && exit 1; }
done
for n in 2 3 4; do eventually answers 10.0.2.$n; done
echo "every address answers"
