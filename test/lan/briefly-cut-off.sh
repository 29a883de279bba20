#!/bin/bash
# A front-end is cut off from its clients for 0.6 s, and then from the enclosures for 0.1 s. Each time a client gives up
# its PUTs, and leaves their connections open. It puts newer objects through another front-end, and those must stay.
#
# Run as root from the project's root. It needs iproute2, curl and python3, and takes about 15 s.
frontend_flags() { :; }
source test/lan/lan.bash

export $("$shoal" key create k --uid 0 --gid 0 --grant '*=read-write' 2>/dev/null)
cat >$tmp/trial.py <<'END'
import subprocess, sys, time
from s3 import call, connect, send
def link(*words): subprocess.run(['nsenter', '--net=/proc/1/ns/net', 'ip', 'link', 'set', *words], check=True)
other, wrong = connect('10.0.2.101'), False
for network, lasts in ('lan', 0.6), ('san', 0.1):
    trials = [(f'/b/{network}-{n}', connect('10.0.2.100')) for n in range(8)]
    for key, conn in trials: assert call(conn, 'PUT', key, b'first')[0] == 200
    time.sleep(0.2)
    link(f'fe0-{network}', 'nomaster')
    heals = time.monotonic() + lasts
    for key, conn in trials: send(conn, 'PUT', key, b'abandoned')
    time.sleep(0.05)
    for key, _ in trials: assert call(other, 'PUT', key, b'newer')[0] == 200
    time.sleep(max(heals - time.monotonic(), 0))
    link(f'fe0-{network}', 'master', network)
    for _, conn in trials: conn.getresponse()
    undone = [key for key, _ in trials if call(other, 'GET', key) != (200, b'newer')]
    if undone:
        print(f'WRONG: after a cut from the {network}, {len(undone)} of 8 newer objects are gone')
        wrong = True
    time.sleep(2)
sys.exit(3 if wrong else 0)
END
on client python3 $tmp/trial.py || exit $(($? == 3 ? 1 : 2))
