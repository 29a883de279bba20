#!/bin/bash
# The cluster is exported to the balancer's address alone. A native mount through the
# balancer must work, and outlive a front-end. The control is a client that has no route to the front-ends themselves.
#
# Run as root from the project's root. It needs haproxy, FUSE, iproute2, curl and python3, and takes about a minute.
frontend_flags() { echo "--nfs 10.0.2.10$1:2049"; }
source test/lan/lan.bash

start_balancer
"$shoal" export add / --network 10.0.2.50/32 --no-root-squash --any-port >/dev/null
sleep 3
mkdir $tmp/mnt
failed=0
mounts() { on client "$shoal" mount nfs://10.0.2.50/b $tmp/mnt; }
routes() { for n in 0 1 2; do ip -n client route "$1" unreachable 10.0.2.10$n; done; }
cat >$tmp/writer.py <<'END'
import collections, os, time
errors, end = collections.Counter(), time.monotonic() + 15
while time.monotonic() < end:
    try:
        with open('/run/shoal/mnt/file', 'wb') as file: file.write(bytes(100000))
    except OSError as error:
        errors[error.strerror] += 1
    time.sleep(0.002)
print(dict(errors) or '')
END
errors_while_killing() {
	python3 $tmp/writer.py >$tmp/errors &
	local writer=$!
	for n in 0 1 2; do sleep 2 && signal KILL fe$n && sleep 2 && start_frontend $n; done
	wait $writer
}

if mounts; then umount $tmp/mnt; else echo "WRONG: the mount is refused" && failed=1; fi
routes add
mounts || undecided "the control cannot mount"
errors_while_killing
[[ -z $(<$tmp/errors) ]] || undecided "the control got $(<$tmp/errors)"
echo "control: it mounts, and no call fails"
routes del
sleep 3
errors_while_killing
[[ -z $(<$tmp/errors) ]] || { echo "WRONG: while front-ends were killed, a program got $(<$tmp/errors)" && failed=1; }
exit $failed
