#!/bin/bash
# A firewall comes between a front-end and its clients. ARP still passes, and the front-end still reaches the enclosures.
# Its floating address must move. Any arguments narrow the rule that drops packets.
#
# Run as root from the project's root. It needs iproute2, nft, jq and curl, and takes about a minute.
frontend_flags() { echo --floating-interface eth0 --floating-check none; }
source test/lan/lan.bash

holders() { "$shoal" address list --json; }
is_even() { [[ $(holders | jq -c '[group_by(.frontend)[] | select(.[0].frontend != "") | length] | [length, min == max]') == '[3,true]' ]]; }
answers() { on client curl -s -m 1 -o /dev/null --noproxy '*' "$1:9000"; }
"$shoal" address add 10.0.2.2-10.0.2.4 >/dev/null
eventually is_even
for address in 10.0.2.{2..4}; do eventually answers $address; done
address=$(holders | jq -r 'map(select(.frontend == "fe0"))[0].address')

on fe0 nft 'table ip wall { chain in { type filter hook input priority 0; iifname "eth0" '"$*"' drop; }; }'
deadline=$((SECONDS + 45))
until answers "$address"; do
	((SECONDS < deadline)) || { echo "WRONG: $address has not answered for 45 s" && "$shoal" address list && exit 1; }
	sleep 0.2
done
