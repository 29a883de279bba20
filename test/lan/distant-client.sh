#!/bin/bash
# A distant NFS client moves a directory into .trash, and repeats that whenever it is refused. It must get through.
# The control is a CREATE over the same link. The argument is the link's round trip, in seconds.
#
# Run as root from the project's root. It needs /dev/net/tun, iproute2, curl and python3, and takes up to 80 s.
frontend_flags() { :; }
source test/lan/lan.bash

"$shoal" export add / --network 10.0.0.0/16 --no-root-squash --any-port >/dev/null
"$shoal" project add /b >/dev/null
"$shoal" mkdir /b/tree >/dev/null
# Not every kernel has netem. So the link is a pair of tunnels, and a program carries their packets.
cat >$tmp/link.py <<'END'
import fcntl, os, queue, struct, sys, threading, time
TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454ca, 0x1, 0x1000
def tunnel(name):
    fd = os.open('/dev/net/tun', os.O_RDWR)
    fcntl.ioctl(fd, TUNSETIFF, struct.pack('16sH', name, IFF_TUN | IFF_NO_PI))
    return fd
def take(source, packets):
    while True: packets.put((os.read(source, 65536), time.monotonic() + float(sys.argv[1]) / 2))
def deliver(packets, target):
    while True:
        packet, due = packets.get()
        time.sleep(max(0, due - time.monotonic()))
        try: os.write(target, packet)
        except OSError: pass  # That end is not up yet.
near, far = tunnel(b'near'), tunnel(b'far')
for source, target in (near, far), (far, near):
    packets = queue.SimpleQueue()
    threading.Thread(target=take, args=[source, packets]).start()
    threading.Thread(target=deliver, args=[packets, target]).start()
END
python3 $tmp/link.py "$1" &
eventually ip link show far
attach() { ip link set "$1" netns "$2" && ip -n "$2" addr add "$3/24" dev "$1" && ip -n "$2" link set "$1" up; }
attach near fe0 10.0.9.1
attach far client 10.0.9.2

cat >$tmp/trial.py <<'END'
import os, signal, time
from rpc import Client, opaque
PATIENCE = 60
def give_up(*_):
    print(f'WRONG: the move has been refused for {PATIENCE} s', flush=True)
    os._exit(3)
reply = (near := Client('10.0.2.101')).call(100003, 3, 3, opaque(near.dir) + opaque(b'.trash'))
assert reply[:4] == bytes(4)
trash = reply[8:8 + reply[7]]
signal.alarm(PATIENCE)  # Until it has a handler, this leaves the trial undecided.
distant = Client('10.0.9.1')
assert distant.create('control')
signal.signal(signal.SIGALRM, give_up)
signal.alarm(PATIENCE)
began = time.monotonic()
assert distant.call(100003, 3, 14, opaque(distant.dir) + opaque(b'tree') + opaque(trash) + opaque(b'tree'))[:4] == bytes(4)
print(f'the move took {time.monotonic() - began:.1f} s')
END
on client python3 $tmp/trial.py || exit $(($? == 3 ? 1 : 2))
