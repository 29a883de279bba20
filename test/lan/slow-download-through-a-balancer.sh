#!/bin/bash
# A client that pauses for 8 s, or reads slowly, must get its whole download through the shipped balancer.
# The control is the same downloads, straight from a front-end.
#
# Run as root from the project's root. It needs haproxy, iproute2, curl and python3, and takes about 40 s.
frontend_flags() { :; }
source test/lan/lan.bash

start_balancer

export $("$shoal" key create k --uid 0 --gid 0 --grant '*=read-write' 2>/dev/null)
"$shoal" key grant anonymous b=read >/dev/null
truncate -s 48M $tmp/large
curl -sf --noproxy '*' --aws-sigv4 aws:amz:us-east-1:s3 --user "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" \
	-H 'x-amz-content-sha256: UNSIGNED-PAYLOAD' -T $tmp/large http://10.0.2.100:9000/b/large

cat >$tmp/trial.py <<'END'
import concurrent.futures, http.client, sys, time
BALANCER, FRONTEND = '10.0.2.50', '10.0.2.100'
PACES = {'pauses for 8 s': (0, 8), 'reads 50 kB/s': (50_000, 25)}  # bytes a second, and for how long
def is_whole(host, rate, seconds):
    conn = http.client.HTTPConnection(host, 9000, timeout=30)
    try:
        conn.request('GET', '/b/large')
        answer = conn.getresponse()
        got = len(answer.read(8 << 20))
        for _ in range(10 * seconds):
            got += len(answer.read(rate // 10))
            time.sleep(0.1)
        return got + len(answer.read()) == 48 << 20
    except (OSError, http.client.HTTPException):
        return False
with concurrent.futures.ThreadPoolExecutor(4) as pool:
    runs = {(host, name): pool.submit(is_whole, host, *pace) for host in (BALANCER, FRONTEND) for name, pace in PACES.items()}
if not all(runs[FRONTEND, name].result() for name in PACES):
    print('UNDECIDED: the control was cut')
    sys.exit(2)
cut = [name for name in PACES if not runs[BALANCER, name].result()]
for name in cut:
    print('WRONG: the balancer cuts a client that', name)
sys.exit(1 if cut else 0)
END
on client python3 $tmp/trial.py || exit
