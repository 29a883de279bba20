#!/bin/bash
# Clients with the usual stateful firewall wait for answers from a floating address, whose holder freezes.
# They must go on within seconds, and not wait for their own time-outs.
#
# Run as root from the project's root. It needs nftables, iproute2, jq, curl and python3, and takes about 30 s.
frontend_flags() { echo --floating-interface eth0 --floating-check none; }
source test/lan/lan.bash

holders() { "$shoal" address list --json; }
is_even() { [[ $(holders | jq -c '[group_by(.frontend)[] | select(.[0].frontend != "") | length] | [length, min == max]') == '[3,true]' ]]; }
address_of() { holders | jq -r "map(select(.frontend == \"$1\"))[0].address"; }
"$shoal" address add 10.0.2.2-10.0.2.4 >/dev/null
eventually is_even
sleep 4
on client nft 'table inet firewall { chain input { type filter hook input priority 0; policy drop; ct state established,related accept; iif lo accept; }; }'
on client python3 - "$(address_of fe0)" "$(<$tmp/fe0.pid)" <<'END'
import http.client, os, signal, sys, threading, time
address, holder = sys.argv[1], int(sys.argv[2])
longest, end = [0] * 8, time.time() + 12

def keep_asking(n):
    connection = http.client.HTTPConnection(address, 9000, timeout=20)
    while time.time() < end:
        start = time.time()
        while True:
            try:
                connection.request('GET', '/b/x')
                connection.getresponse().read()
                break
            except (OSError, http.client.HTTPException):
                connection.close()
                time.sleep(0.02)
        longest[n] = max(longest[n], time.time() - start)
        time.sleep(0.02 * n)

clients = [threading.Thread(target=keep_asking, args=(n,)) for n in range(len(longest))]
for client in clients: client.start()
time.sleep(3)
os.kill(holder, signal.SIGSTOP)
for client in clients: client.join()
print('the longest waits were', [round(wait, 1) for wait in longest])
if max(longest) > 10: sys.exit('WRONG: a client was not prompted')
END
