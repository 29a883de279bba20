#!/bin/bash
# An upload through the shipped balancer is refused before its body has been read. The client's next request must be
# answered, on the same connection unless the refusal said that this would be closed.
#
# Run as root from the project's root. It needs haproxy, iproute2, curl and python3, and takes about 10 s.
frontend_flags() { :; }
source test/lan/lan.bash

start_balancer
export $("$shoal" key create k --uid 0 --gid 0 --grant '*=read-write' 2>/dev/null)
cat >$tmp/trial.py <<'END'
import sys
from s3 import call, connect, send
SIZES = range(500_000, 8_000_000, 500_000)
def is_next_answered(size):
    conn = connect('10.0.2.50')
    try:
        send(conn, 'PUT', '/no-such-bucket/key', bytes(size))
    except OSError:
        return True  # The client knows that the connection has gone.
    refusal = conn.getresponse()
    assert refusal.status == 404 and b'NoSuchBucket' in refusal.read()
    try:
        return call(conn, 'PUT', '/b/next', b'next')[0] == 200
    except OSError:
        return False
lost = [size for size in SIZES if not is_next_answered(size)]
if lost:
    print(f'WRONG: {len(lost)} of {len(SIZES)} refusals cost the next request its answer:', *lost)
    sys.exit(3)
END
on client python3 $tmp/trial.py || exit $(($? == 3 ? 1 : 2))
