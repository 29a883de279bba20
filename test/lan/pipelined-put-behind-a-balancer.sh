#!/bin/bash
# An S3 client of the shipped balancer pipelines a PUT behind answers that it does not read, or behind an upload whose
# front-end is stopped for a moment. Another client then puts a newer object, which must still be there when the first reads on.
#
# Run as root from the project's root. It needs haproxy, iproute2, curl and python3, and takes about 20 s.
frontend_flags() { :; }
source test/lan/lan.bash

# The balancer has only the first front-end.
balancer_config | sed -E '/ 10\.0\.2\.10[12]:/d' >$tmp/haproxy.cfg
start_balancer
export $("$shoal" key create k --uid 0 --gid 0 --grant '*=read-write' 2>/dev/null)
cat >$tmp/trial.py <<'END'
import os, signal, socket, sys, threading, time
from s3 import call, connect, signed
BALANCER, OTHER = '10.0.2.50', '10.0.2.101'
behind_balancer = int(open(os.environ['tmp'] + '/fe0.pid').read())
def request(method, path, body=b''):
    head = signed(connect(BALANCER), method, path, body) | {'content-length': len(body)}
    return f'{method} {path} HTTP/1.1\r\n'.encode() + ''.join(f'{k}: {v}\r\n' for k, v in head.items()).encode() + b'\r\n' + body
def pipeline(key, before):
    conn = socket.create_connection((BALANCER, 9000), timeout=3)
    conn.sendall(before + request('PUT', key, b'abandoned'))
    return conn
def put_newer(keys):
    for key in keys: assert call(connect(OTHER), 'PUT', key, b'newer')[0] == 200
def read_on(conn):
    try:
        while conn.recv(1 << 20): pass
    except OSError: pass

unread = {}
for count, size in (1, 1_000_000), (1, 3_000_000), (50, 20_000), (100, 10_000):
    assert call(connect(OTHER), 'PUT', f'/b/{size}', bytes(size))[0] == 200
    key = f'/b/behind-{count}-of-{size}'
    unread[key] = pipeline(key, count * request('GET', f'/b/{size}'))
time.sleep(1)
put_newer(unread)
time.sleep(0.5)
readers = [threading.Thread(target=read_on, args=[conn]) for conn in unread.values()]
for reader in readers: reader.start()
for reader in readers: reader.join()

# The stop is too short for the balancer's checks.
os.kill(behind_balancer, signal.SIGSTOP)
waiting = pipeline('/b/behind-a-stop', request('PUT', '/b/first', b'first'))
time.sleep(0.3)
put_newer(['/b/behind-a-stop'])
time.sleep(0.3)
os.kill(behind_balancer, signal.SIGCONT)
read_on(waiting)

every = [*unread, '/b/behind-a-stop']
undone = [key for key in every if call(connect(OTHER), 'GET', key) != (200, b'newer')]
if undone:
    print(f'WRONG: {len(undone)} of {len(every)} newer objects are gone:', *undone)
    sys.exit(3)
END
on client python3 $tmp/trial.py || exit $(($? == 3 ? 1 : 2))
