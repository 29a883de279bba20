#!/bin/bash
# A client of the shipped balancer is cut off from it for 4 s, just before the last packet of its handshakes. It takes itself
# for connected, sends PUTs and WRITEs, and gives them up. Newer data is then written elsewhere, and must still be there
# when the network is back. No time-out of the balancer's runs meanwhile, since it has accepted nothing.
# With the argument "no-timestamps", the client sends no TCP timestamps.
#
# Run as root from the project's root. It needs haproxy, nft, iproute2, curl and python3, and takes about 20 s.
frontend_flags() { :; }
source test/lan/lan.bash
if [[ ${1-} == no-timestamps ]]; then on client sh -c 'echo 0 >/proc/sys/net/ipv4/tcp_timestamps'; fi

start_balancer
export $("$shoal" key create k --uid 0 --gid 0 --grant '*=read-write' 2>/dev/null)
"$shoal" export add / --network 10.0.2.0/24 --no-root-squash --any-port >/dev/null
cat >$tmp/trial.py <<'END'
import socket, struct, subprocess, sys, time
from rpc import Client, opaque
from s3 import call, connect, send
BALANCER, OTHER = '10.0.2.50', '10.0.2.101'
def nft(machine, command): subprocess.run(['nsenter', f'--net=/run/netns/{machine}', 'nft', command], check=True)
def drop(machine, packets): nft(machine, f'table ip cut {{ chain in {{ type filter hook input priority 0; {packets} drop; }}; }}')
other = Client(OTHER)
Client(BALANCER).create('after-a-sound-handshake')
files = {f'/b/write-{n}': other.create(f'write-{n}') for n in range(4)}
puts = {f'/b/put-{n}': connect(BALANCER) for n in range(4)}
drop('balancer', 'ip saddr 10.0.2.20 tcp flags & syn == 0')
for key, conn in puts.items(): send(conn, 'PUT', key, b'older')
sockets = [conn.sock for conn in puts.values()]
for file in files.values():
    sockets.append(socket.create_connection((BALANCER, 2049)))
    sockets[-1].sendall(other.record(100003, 3, 7, opaque(file) + struct.pack('>QII', 0, 5, 2) + opaque(b'older')))
# Half of the connections hear nothing either.
deaf = ', '.join(str(sock.getsockname()[1]) for sock in sockets[::2])
drop('client', f'ip saddr {BALANCER} tcp dport {{ {deaf} }}')
time.sleep(1)
for key in puts: assert call(connect(OTHER), 'PUT', key, b'newer')[0] == 200
for file in files.values(): other.write(file, 0, b'newer')
time.sleep(3)
for machine in 'balancer', 'client': nft(machine, 'delete table ip cut')
time.sleep(6)  # for TCP's next retransmission
undone = [key for key in puts | files if call(connect(BALANCER), 'GET', key) != (200, b'newer')]
if undone:
    print(f'WRONG: {len(undone)} of {len(sockets)} newer changes are gone:', *undone)
    sys.exit(3)
END
on client python3 $tmp/trial.py || exit $(($? == 3 ? 1 : 2))
