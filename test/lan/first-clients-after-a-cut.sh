#!/bin/bash
# One client has used one front-end, and the switch of those two loses its uplink. Only then does a client come from beyond
# the router. The other front-ends must have their floating addresses for it. With the argument "stale", the router
# asks for no address, and sends to its last holder.
#
# Run as root from the project's root. It needs iproute2, jq and curl, and takes about a minute.
frontend_flags() { echo --floating-interface eth0; }
source test/lan/lan.bash

holders() { "$shoal" address list --json; }
is_even() { [[ $(holders | jq -c '[group_by(.frontend)[] | select(.[0].frontend != "") | length] | [length, min == max]') == '[3,true]' ]]; }
address_of() { holders | jq -r "map(select(.frontend == \"$1\"))[0].address"; }
answers() { on "$1" curl -s -m 1 -o /dev/null --noproxy '*' "$2:9000"; }

machine router 10.0.2.254
on router sh -c 'echo 1 >/proc/sys/net/ipv4/ip_forward'
ip link add campus up type bridge
ip netns add far
plug router campus eth1 10.0.4.254
plug far campus eth0 10.0.4.20
ip -n far route add default via 10.0.4.254
for n in 0 1 2; do ip -n fe$n route add default via 10.0.2.254; done
ip link add rack up type bridge
ip link add uplink master rack up type veth peer downlink
ip link set downlink master lan up
for port in fe0-lan client-lan; do ip link set $port master rack; done

"$shoal" address add 10.0.2.2-10.0.2.4 >/dev/null
eventually is_even
addresses=($(address_of fe0) $(address_of fe1) $(address_of fe2))
eventually answers client "${addresses[0]}"
for n in 0 1 2; do
	[[ ${1:-} == stale ]] || break
	ip -n router neigh replace "${addresses[n]}" dev eth0 nud permanent lladdr "$(ip -n fe$n -json link show eth0 | jq -r '.[0].address')"
done
sleep 5

ip link set uplink down
is_all_cut_off() { [[ $(holders | jq -c 'map(.frontend) | unique') == '["fe0"]' ]]; }
eventually is_all_cut_off
# The other two ask each other for floating addresses, which must not pass for calls.
sleep 10
is_all_cut_off || { echo "WRONG: addresses have moved, though no client has called" && exit 1; }

deadline=$((SECONDS + 30))
until is_even; do
	((SECONDS < deadline)) || { echo "WRONG: no address answers beyond the router" && exit 1; }
	for address in "${addresses[@]}"; do answers far "$address" || true; done
done
ip -n router neigh flush nud all dev eth0
for n in 1 2; do eventually answers far "$(address_of fe$n)"; done
echo "the other front-ends answer"
