#!/bin/bash
# A path loses a client's large packets for some seconds, and carries its small ones. The client gives up its PUTs and WRITEs,
# and leaves their connections open. It writes newer data through another front-end, and that must stay.
#
# The arguments are the seconds, and then the sizes of the requests.
# Run as root from the project's root. It needs iproute2, nft, curl and python3, and takes about 20 s.
frontend_flags() { :; }
source test/lan/lan.bash

on client ip link set eth0 gso_max_segs 1 # Otherwise a veth carries a whole request as one packet.
"$shoal" export add / --network 10.0.2.0/24 --no-root-squash --any-port >/dev/null
export $("$shoal" key create k --uid 0 --gid 0 --grant '*=read-write' 2>/dev/null)
cat >$tmp/trial.py <<'END'
import fcntl, socket, struct, subprocess, sys, termios, time
from rpc import Client, opaque
from s3 import call, connect, send
def nft(rules): subprocess.run(['nsenter', '--net=/run/netns/fe0', 'nft', rules], check=True)
def is_sending(s): return not s.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR) and fcntl.ioctl(s, termios.TIOCOUTQ, bytes(4)) != bytes(4)
other_s3, other_nfs = connect('10.0.2.101'), Client('10.0.2.101')
class Put:
    def __init__(self, name): self.key, self.conn = f'/b/{name}', connect('10.0.2.100')
    def begin(self):
        assert call(self.conn, 'PUT', self.key, b'first')[0] == 200
        self.socket = self.conn.sock
    def abandon(self, data): send(self.conn, 'PUT', self.key, data)
    def move_on(self): assert call(other_s3, 'PUT', self.key, b'newer')[0] == 200
    def read(self): return call(other_s3, 'GET', self.key)[1]
class Write:
    def __init__(self, name): self.file, self.client = other_nfs.create(name), Client('10.0.2.100')
    def begin(self):
        self.client.write(self.file, 0, b'first')
        self.socket = self.client.socket
    def abandon(self, data): self.socket.sendall(self.client.record(100003, 3, 7, opaque(self.file) + struct.pack('>QII', 0, len(data), 2) + opaque(data)))
    def move_on(self): other_nfs.write(self.file, 0, b'newer')
    def read(self): return other_nfs.read(self.file, 0, 5)[:5]
lasts, sizes = float(sys.argv[1]), [int(size) for size in sys.argv[2:]]
# Some connections have been idle for long, and some have just been used.
trials = [(kind(f'{kind.__name__}-{size}-{idle}'), size, idle) for idle in (6, 1, 0) for kind in (Put, Write) for size in sizes]
for phase, pause in (6, 5), (1, 1), (0, 0):
    for trial, _, idle in trials:
        if idle == phase: trial.begin()
    time.sleep(pause)
nft('table ip path { chain in { type filter hook input priority 0; ip saddr 10.0.2.20 ip length > 1400 drop; }; }')
mends = time.monotonic() + lasts
for trial, size, _ in trials:
    trial.socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 200000)
    trial.abandon(b'x' * size)
time.sleep(0.5)
for trial, _, _ in trials: trial.move_on()
time.sleep(max(mends - time.monotonic(), 0))
nft('delete table ip path')
for trial, _, _ in trials:
    while is_sending(trial.socket): time.sleep(0.1)
time.sleep(1)
undone = [f'{type(trial).__name__} of {size} after {idle} s' for trial, size, idle in trials if trial.read() != b'newer']
if undone: print(f'WRONG: {len(undone)} of {len(trials)} newer changes are gone:', ', '.join(undone))
sys.exit(3 if undone else 0)
END
on client python3 $tmp/trial.py "$@" || exit $(($? == 3 ? 1 : 2))
