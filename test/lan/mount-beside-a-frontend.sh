#!/bin/bash
# A machine runs a front-end, and mounts the cluster through a floating address that it happens to hold. That
# front-end is stopped. The mount must go on. The control is a mount there through another's floating address.
#
# Run as root from the project's root. It needs FUSE, iproute2, jq and curl, and takes about a minute.
frontend_flags() { echo --floating-interface eth0 --floating-check none; }
source test/lan/lan.bash

holders() { "$shoal" address list --json; }
is_even() { [[ $(holders | jq -c '[group_by(.frontend)[] | select(.[0].frontend != "") | length] | [length, min == max]') == '[3,true]' ]]; }
address_of() { holders | jq -r "map(select(.frontend == \"$1\"))[0].address"; }
"$shoal" export add / --network 10.0.0.0/16 --no-root-squash >/dev/null
"$shoal" address add 10.0.2.2-10.0.2.7 >/dev/null
eventually is_even
sleep 4
mkdir $tmp/own $tmp/control
on fe0 "$shoal" mount --log-file $tmp/own.log "nfs://$(address_of fe0)/b" $tmp/own
on fe0 "$shoal" mount "nfs://$(address_of fe1)/b" $tmp/control
echo hello >$tmp/own/file
reads() { [[ $(timeout -s KILL 20 cat "$tmp/$1/file") == hello ]]; }

signal TERM fe0
sleep 3
reads control || undecided "the control failed"
reads own && echo "the mount goes on" && exit 0
echo "WRONG: the mount hangs, while two front-ends serve"
start_frontend 0
eventually is_even
reads own || echo "WRONG: it still hangs after its front-end has come back"
tail -n 3 $tmp/own.log
exit 1
