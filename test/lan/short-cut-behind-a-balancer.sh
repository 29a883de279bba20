#!/bin/bash
# An S3 client behind the shipped balancer loses its network for 3 s. It gives up its PUTs, and closes their
# connections. Another machine then puts newer objects, which must still be there when the network is back.
# The control is the same requests, sent straight to a front-end.
#
# Run as root from the project's root. It needs haproxy, iproute2, curl and python3, and takes about 30 s.
frontend_flags() { :; }
source test/lan/lan.bash

# The balancer is 10.0.2.50, and has the shipped file with only the front-ends' names changed.
machine balancer 10.0.2.50
sed -E 's/ fe([0-9]):/ 10.0.2.10\1:/' deploy/haproxy.cfg >$tmp/haproxy.cfg
on balancer haproxy -db -f $tmp/haproxy.cfg >$tmp/haproxy.log 2>&1 &
eventually curl -s --noproxy '*' 10.0.2.50:9000
export $("$shoal" key create k --uid 0 --gid 0 --grant '*=read-write' 2>/dev/null)
cat >$tmp/trial.py <<'END'
import ctypes, os, subprocess, sys, time
from s3 import call, connect, send
def enter(path): assert ctypes.CDLL(None).setns(os.open(path, os.O_RDONLY), 0) == 0
hosts = {'balancer': '10.0.2.50', 'control': '10.0.2.100'}
enter('/run/netns/client')
trials = [(way, f'/b/{way}-{n}', connect(hosts[way])) for way in hosts for n in range(32)]
for _, key, conn in trials: assert call(conn, 'PUT', key, b'first')[0] == 200
time.sleep(0.3)  # for the last answer's acknowledgement
enter('/proc/1/ns/net')
subprocess.run('ip link set client-lan nomaster'.split(), check=True)
heals = time.monotonic() + 3
for _, key, conn in trials: send(conn, 'PUT', key, b'abandoned')
time.sleep(1.5)
for _, _, conn in trials: conn.close()
time.sleep(0.5)
other = connect(hosts['balancer'])
for _, key, _ in trials: assert call(other, 'PUT', key, b'newer')[0] == 200
time.sleep(max(heals - time.monotonic(), 0))
subprocess.run('ip link set client-lan master lan'.split(), check=True)
time.sleep(8)  # for TCP's next retransmission
undone = [way for way, key, _ in trials if call(other, 'GET', key) != (200, b'newer')]
if 'control' in undone:
    print('UNDECIDED: the control has lost objects')
    sys.exit(2)
if undone:
    print(f'WRONG: {len(undone)} of 32 newer objects are gone')
    sys.exit(3)
END
python3 $tmp/trial.py || exit $(($? == 3 ? 1 : 2))
