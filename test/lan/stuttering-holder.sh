#!/bin/bash
# A front-end stutters: it is frozen for about 1.6 s, runs for a moment, and is frozen for 0.3 s more. Each client of
# its floating addresses then writes a file of its own twice, and waits for each answer. No acked write may be lost.
# The control is the same without the moment in between. The pool is large only to widen the window.
#
# Run as root from the project's root. It needs iproute2, jq, curl and python3, and takes up to eight minutes.
frontend_flags() { echo --floating-interface eth0 --floating-check none; }
source test/lan/lan.bash

holders() { "$shoal" address list --json; }
is_even() { [[ $(holders | jq -c '[group_by(.frontend)[] | select(.[0].frontend != "") | length] | [length, min == max]') == '[3,true]' ]]; }
address_of() { holders | jq -r "map(select(.frontend == \"$1\"))[0].address"; }
"$shoal" export add / --network 10.0.2.0/24 --no-root-squash --any-port >/dev/null
"$shoal" address add 10.0.8.1-10.0.11.252 >/dev/null 2>&1
ip -n client route add 10.0.8.0/22 dev eth0

cat >$tmp/trial.py <<'END'
import os, random, signal, struct, sys, threading, time
from rpc import Client
stutters, addresses = sys.argv[1] == 'stutter', sys.argv[2:]
pids = [int(open(f'/run/shoal/fe{n}.pid').read()) for n in range(3)]
def has(n, some):
    return not set(open(f'/proc/{pids[n]}/net/fib_trie').read().split()).isdisjoint(some)
def await_that(condition, seconds):
    deadline = time.monotonic() + seconds
    while not condition() and time.monotonic() < deadline: time.sleep(0.002)
cue, acked, used = threading.Event(), {}, addresses[-96::3]
def write(client, file):
    cue.wait()
    for n in 1, 2:
        client.write(file, 0, struct.pack('>Q', n))
        acked[file] = n
await_that(lambda: has(0, addresses[-1:]), 10)
writers = [threading.Thread(target=write, args=[c, c.create(f'{random.getrandbits(64):x}')]) for c in map(Client, used)]
for w in writers: w.start()
time.sleep(2)
os.kill(pids[0], signal.SIGSTOP)
await_that(lambda: has(1, addresses) or has(2, addresses), 5)
if stutters:
    os.kill(pids[0], signal.SIGCONT)
    await_that(lambda: not has(0, used), 0.5)
    await_that(lambda: has(0, used[-4:]), 1)
    os.kill(pids[0], signal.SIGSTOP)
cue.set()
time.sleep(0.3)
os.kill(pids[0], signal.SIGCONT)
for w in writers: w.join()
time.sleep(1)
reader = Client('10.0.2.101')
lost = sum(reader.read(file, 0, 8) != struct.pack('>Q', n) for file, n in acked.items())
if lost: print(f'{lost} of {len(acked)} files have lost the write that was acked last')
sys.exit(3 if lost else 0)
END
loses() {
	eventually is_even
	local status=0
	on client python3 $tmp/trial.py "$1" $(holders | jq -r '.[] | select(.frontend == "fe0") | .address') || status=$?
	((status == 0 || status == 3)) || undecided "the trial broke down"
	((status == 3))
}
for _ in 1 2; do ! loses freeze || undecided "the control lost a write"; done
echo "control: two plain freezes lost nothing"
for trial in {1..40}; do
	if loses stutter; then
		echo "WRONG: stutter $trial undid acked writes"
		exit 1
	fi
done
echo "40 stutters lost nothing"
