#!/bin/bash
# The front-ends check their way to a host beyond a router. First one of them is cut off together with the only
# client that any has had. Then the router drops its packets. Both times, its floating address must move to the others.
#
# Run as root from the project's root. It needs iproute2, jq and curl, and takes about a minute.
frontend_flags() { echo --floating-interface eth0 --floating-check 10.0.4.20; }
source test/lan/lan.bash

holders() { "$shoal" address list --json; }
are_held_by() { [[ $(holders | jq -r 'map(.frontend) | unique | join(" ")') == "$*" ]]; }
answers() { on "$1" curl -s -m 1 -o /dev/null --noproxy '*' "$2:9000"; }
expect_move() {
	sleep 15
	are_held_by fe1 fe2 || { echo "WRONG: $1, and the addresses are at:" && "$shoal" address list && exit 1; }
	for address in 10.0.2.{2..4}; do eventually answers far $address; done
}

source test/lan/router.bash

"$shoal" address add 10.0.2.2-10.0.2.4 >/dev/null
eventually are_held_by fe0 fe1 fe2
eventually answers client 10.0.2.100
sleep 5

ip link set uplink down
expect_move "fe0 is cut off with a client"
ip link set uplink up
eventually are_held_by fe0 fe1 fe2

ip -n router rule add from 10.0.2.100 to 10.0.4.0/24 blackhole
expect_move "fe0 is cut off at the router"

# With the host gone, nobody does better than fe0.
ip link set far-campus down
eventually are_held_by fe0 fe1 fe2
echo "the addresses followed the check"
