#!/bin/bash
# The clients are beyond a router, but for one that shares a switch with a front-end. That switch loses its uplink.
# The other front-ends must keep their floating addresses, at which all the other clients reach them.
#
# Run as root from the project's root. It needs iproute2, jq and curl, and takes about a minute.
frontend_flags() { echo --floating-interface eth0 --floating-check none; }
source test/lan/lan.bash

holders() { "$shoal" address list --json; }
is_even() { [[ $(holders | jq -c '[group_by(.frontend)[] | select(.[0].frontend != "") | length] | [length, min == max]') == '[3,true]' ]]; }
address_of() { holders | jq -r "map(select(.frontend == \"$1\"))[0].address"; }
answers() { on "$1" curl -s -m 1 -o /dev/null --noproxy '*' "$2:9000"; }

source test/lan/router.bash

"$shoal" address add 10.0.2.2-10.0.2.4 >/dev/null
eventually is_even
addresses=($(address_of fe0) $(address_of fe1) $(address_of fe2))
for address in "${addresses[@]}"; do eventually answers far "$address"; done
eventually answers client "${addresses[0]}"
sleep 5

ip link set uplink down
sleep 15
holders | jq -c 'map({address, frontend})'
for address in "${addresses[@]:1}"; do
	answers far "$address" || { echo "WRONG: $address has left a front-end that its clients could reach" && exit 1; }
done
echo "the other front-ends go on"
