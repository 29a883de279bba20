#!/bin/bash
# An S3 client behind a balancer loses its network for as many seconds as the argument says. It gives up its
# PUTs, and leaves their connections open. Another machine then puts newer objects, which must still be there when the
# network is back. The cut finds each connection idle, or owed the acknowledgement of an answer or of a "100 Continue".
# The second argument is "forwarder" for nftables, which only forwards packets, "proxy" for HAProxy, or "floating" for a floating address.
#
# Run as root from the project's root. It needs nft or haproxy, iproute2, curl and python3, and takes about 30 s.
way=$2
frontend_flags() { [[ $way != floating ]] || echo --floating-interface eth0 --floating-check 10.0.2.1; }
source test/lan/lan.bash

if [[ $way == floating ]]; then
	"$shoal" address add 10.0.2.50 >/dev/null
	eventually curl -s --max-time 1 --noproxy '*' 10.0.2.50:9000
elif [[ $way == forwarder ]]; then
	machine balancer 10.0.2.50
	on balancer sh -c 'cd /proc/sys/net/ipv4 && echo 1 >ip_forward && echo 0 | tee conf/*/send_redirects >/dev/null'
	# It preserves the clients' addresses, so the replies must be routed through it.
	for n in 0 1 2; do ip -n fe$n route add 10.0.2.0/27 via 10.0.2.50; done
	on balancer nft -f - <<-'END'
		table ip balance {
			chain choose {
				type nat hook prerouting priority dstnat
				ip daddr 10.0.2.50 tcp dport 9000 dnat to numgen inc mod 3 map { 0: 10.0.2.100, 1: 10.0.2.101, 2: 10.0.2.102 }
			}
		}
	END
else
	start_balancer
fi
export $("$shoal" key create k --uid 0 --gid 0 --grant '*=read-write' 2>/dev/null)
cat >$tmp/trial.py <<'END'
import ctypes, os, socket, subprocess, sys, time
from s3 import call, connect, send, signed
BALANCER, lasts = '10.0.2.50', float(sys.argv[1])
def enter(path): assert ctypes.CDLL(None).setns(os.open(path, os.O_RDONLY), 0) == 0
def link(*words): subprocess.run(['ip', 'link', 'set', 'client-lan', *words], check=True)
def delay_ack(conn): conn.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_QUICKACK, 0)
enter('/run/netns/client')
trials = {state: [(f'/b/{state}-{n}', connect(BALANCER)) for n in range(4)] for state in ('idle', 'answered', 'continued')}
every = sum(trials.values(), [])
for key, conn in every: assert call(conn, 'PUT', key, b'first')[0] == 200
enter('/proc/1/ns/net')
time.sleep(0.3)  # for the last answer's acknowledgement
for key, conn in trials['answered']:
    send(conn, 'HEAD', key)
    delay_ack(conn)
for key, conn in trials['continued']:
    conn.request('PUT', key, None, signed(conn, 'PUT', key, b'abandoned') | {'Expect': '100-continue', 'Content-Length': '9'})
    delay_ack(conn)
for _, conn in trials['answered']: conn.getresponse().read()
for _, conn in trials['continued']: assert b' 100 ' in conn.sock.recv(100)
link('nomaster')
heals = time.monotonic() + lasts
for key, conn in trials['idle'] + trials['answered']: send(conn, 'PUT', key, b'abandoned')
for _, conn in trials['continued']: conn.send(b'abandoned')
time.sleep(0.6)
for key, _ in every: assert call(connect(BALANCER), 'PUT', key, b'newer')[0] == 200
time.sleep(max(heals - time.monotonic(), 0))
link('master', 'lan')
time.sleep(2 * lasts + 2)  # for TCP's next retransmission
undone = [key for key, _ in every if call(connect(BALANCER), 'GET', key) != (200, b'newer')]
if undone:
    print(f'WRONG: {len(undone)} of {len(every)} newer objects are gone:', *undone)
    sys.exit(3)
END
python3 $tmp/trial.py "$1" || exit $(($? == 3 ? 1 : 2))
