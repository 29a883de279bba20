#!/bin/bash
# A client that pauses for 5 s must get its whole download through the shipped balancer, wherever the download's tail
# waits meanwhile. The sizes are so close together that for some it waits in the balancer's own buffer.
#
# Run as root from the project's root. It needs haproxy, iproute2, curl and python3, and takes about 20 s.
frontend_flags() { :; }
source test/lan/lan.bash

start_balancer
export $("$shoal" key create k --uid 0 --gid 0 --grant '*=read-write' 2>/dev/null)
cat >$tmp/trial.py <<'END'
import http.client, os, sys, time
from s3 import call, connect, signed
BALANCER, SIZES = '10.0.2.50', range(10_000, 3_000_000, 20_000)
data = os.urandom(SIZES[-1])
assert call(connect(BALANCER), 'PUT', '/b/large', data)[0] == 200
def begin(size):
    conn = connect(BALANCER)
    conn.request('GET', '/b/large', None, signed(conn, 'GET', '/b/large', b'') | {'Range': f'bytes=0-{size - 1}'})
    answer = conn.getresponse()
    assert answer.status == 206
    return conn, answer
def is_whole(size, answer):
    try:
        return answer.read() == data[:size]
    except (OSError, http.client.HTTPException):
        return False
downloads = {size: begin(size) for size in SIZES}
time.sleep(5)
cut = [size for size, (_, answer) in downloads.items() if not is_whole(size, answer)]
if cut:
    print(f'WRONG: {len(cut)} of {len(SIZES)} downloads were cut:', *cut)
    sys.exit(3)
END
on client python3 $tmp/trial.py || exit $(($? == 3 ? 1 : 2))
