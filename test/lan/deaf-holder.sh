#!/bin/bash
# A front-end's port on the clients' switch stops forwarding, but keeps its carrier. The front-end still reaches the
# enclosures. Its floating address must move. The control is a port that loses its carrier.
#
# Run as root from the project's root. It needs iproute2, jq and curl, and takes about a minute.
frontend_flags() { echo --floating-interface eth0 --floating-check none; }
source test/lan/lan.bash

holders() { "$shoal" address list --json; }
is_even() { [[ $(holders | jq -c '[group_by(.frontend)[] | select(.[0].frontend != "") | length] | [length, min == max]') == '[3,true]' ]]; }
address_of() { holders | jq -r "map(select(.frontend == \"$1\"))[0].address"; }
"$shoal" address add 10.0.2.2-10.0.2.4 >/dev/null
answers_within() { # SECONDS ADDRESS
	local deadline=$((SECONDS + $1))
	until on client curl -s -m 1 -o /dev/null --noproxy '*' "$2:9000"; do
		((SECONDS < deadline)) || return 1
		sleep 0.2
	done
}
for fault in down nomaster; do
	eventually is_even
	address=$(address_of fe0)
	answers_within 10 "$address" || undecided "$address never answered"
	ip link set fe0-lan $fault
	if answers_within "${PATIENCE:-45}" "$address"; then
		echo "ip link set $fault: $address moved"
	else
		[[ $fault == nomaster ]] || undecided "the control failed"
		echo "WRONG: $address has not answered for ${PATIENCE:-45} s. The cluster says:"
		"$shoal" address list
		{ "$shoal" status || true; } | sed -n 1p
		exit 1
	fi
	ip link set fe0-lan master lan up
done
