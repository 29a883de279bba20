#!/bin/bash
# One front-end has a slow link, and hands floating addresses over. Its link is mended, and they return a minute later.
# Throughout, NFS clients at each address overwrite a file, make directories and hold a lock. No write may land late,
# no change may take effect twice, and no lock may be lost. The last address of each front-end has S3 clients, which may meet no reset.
#
# With the argument "freeze", whoever gives an address up is frozen for 4 s at that moment. It then loses all that it has, so there are no S3 clients.
#
# Run as root from the project's root. It needs iproute2, jq, curl and python3, and takes about two minutes.
frontend_flags() { echo --floating-interface eth0 --floating-check none; }
source test/lan/lan.bash

is_even() { [[ $("$shoal" address list --json | jq -c '[group_by(.frontend)[] | select(.[0].frontend != "") | length]') == '[4,4,4]' ]]; }
"$shoal" export add / --network 10.0.2.0/24 --no-root-squash --any-port >/dev/null
"$shoal" address add 10.0.8.1-10.0.8.12 >/dev/null 2>&1
ip -n client route add 10.0.8.0/24 dev eth0
export $("$shoal" key create k --uid 0 --gid 0 --grant '*=read-write' 2>/dev/null)
# A front-end would blame a few slow hosts, and not its own link.
for n in {130..165}; do ip -n client addr add 10.0.2.$n/24 dev eth0; done
eventually is_even
for n in 0 1 2; do tc qdisc add dev fe$n-lan root tbf rate $((n ? 4000 : 1000))kbps burst 32k limit 128k; done

cat >$tmp/trial.py <<'END'
import itertools, os, signal, struct, subprocess, sys, threading, time
import s3
from rpc import Client, opaque
freezes = sys.argv[1] == 'freeze'
pool = [f'10.0.8.{n}' for n in range(1, 13)]
pids = [int(open(f'/run/shoal/fe{n}.pid').read()) for n in range(3)]
def held(n):
    words = set(open(f'/proc/{pids[n]}/net/fib_trie').read().split())
    return [address for address in pool if address in words]
def await_that(condition, seconds):
    deadline = time.monotonic() + seconds
    while not (result := condition()) and time.monotonic() < deadline: time.sleep(0.005)
    return result
def freeze(n):
    if freezes:
        os.kill(pids[n], signal.SIGSTOP)
        time.sleep(4)
        os.kill(pids[n], signal.SIGCONT)

ended, wrongs, calls, resets = threading.Event(), [], itertools.count(), itertools.count()
threading.excepthook = lambda failure: wrongs.append(f'{failure.thread.name}: {failure.exc_value!r}')
def overwrite(address, source):
    name = f'host-{source}'
    client = Client(address, name, b'owner', source)  # With Linux's label, each random xid would pass for another machine.
    file = client.create(name)
    assert client.lock(file) == 'granted', 'a new file was locked'
    for n in itertools.count(1):
        socket, stamp = client.socket, struct.pack('>Q', n)
        client.write(file, 0, stamp * (128 << 10))
        status = client.call(100003, 3, 9, opaque(client.dir) + opaque(f'{name}.{n}'.encode()) + bytes(24))[:4]
        assert status == bytes(4), f'mkdir {n} got {status.hex()}'
        next(calls)
        if client.socket is not socket or ended.is_set():
            next(resets)
            for _ in range(10):  # A first copy of the write before might still be on its way.
                assert client.read(file, 0, 8) == stamp, f'write {n} was undone'
                time.sleep(0.5)
                client.write(file, 0, stamp := struct.pack('>Q', ~struct.unpack('>Q', stamp)[0] % 2**64))
        if ended.is_set(): break
    rival = Client(address, 'rival-' + name, b'owner')
    assert rival.lock(file) == 'denied', 'the lock was lost'
    client.unlock(file)
    assert rival.lock(file) == 'granted', 'the lock was not released'
def put(address, keeps_connection):
    conn = s3.connect(address)
    while not ended.wait(0.1):
        status, _ = s3.call(conn, 'PUT', f'/b/{address}-{keeps_connection}', b'x')
        assert status == 200, f'a PUT got {status}'
        if not keeps_connection: conn.close()

of_s3 = [] if freezes else [held(n)[-1] for n in range(3)]
jobs = [(put, address, keeps) for address in of_s3 for keeps in (True, False)]
jobs += [(overwrite, address, f'10.0.2.{130 + 3 * n + i}') for n, address in enumerate(pool) if address not in of_s3 for i in range(3)]
threads = [threading.Thread(target=job, args=args, name=f'{job.__name__} {args}', daemon=True) for job, *args in jobs]
for thread in threads: thread.start()

if not await_that(lambda: len(held(0)) < 4, 60): sys.exit('nothing was handed over')
freeze(0)
time.sleep(5)
subprocess.run('nsenter --net=/proc/1/ns/net tc qdisc change dev fe0-lan root tbf rate 4000kbps burst 32k limit 128k'.split(), check=True)
time.sleep(10)
shares = [len(held(n)) for n in range(3)]
if shares == [4, 4, 4]: sys.exit('the shares were even again at once')
print('the shares after the hand-over:', shares)
for n in await_that(lambda: [n for n in (1, 2) if len(held(n)) < shares[n]], 150)[:1]: freeze(n)
if not await_that(lambda: all(len(held(n)) == 4 for n in range(3)), 90): wrongs.append(f'the shares stay at {[len(held(n)) for n in range(3)]}')
time.sleep(5)
ended.set()
for thread in threads:
    thread.join(90)
    if thread.is_alive(): wrongs.append(f'{thread.name} hangs')
print(next(calls), 'writes and directories, and', next(resets) - sum(job is overwrite for job, *_ in jobs), 'broken connections')
for wrong in wrongs: print('WRONG:', wrong)
sys.exit(3 if wrongs else 0)
END
status=0
on client python3 $tmp/trial.py "${1-}" || status=$?
((status == 0 || status == 3)) || undecided "the trial broke down"
exit $((status == 3))
