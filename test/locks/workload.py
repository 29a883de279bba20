"""What one machine does in test/locks/run.sh: workload.py DIR ROLE [INDEX]"""

import fcntl
import os
import signal
import sqlite3
import struct
import sys
import time

import filelock

MACHINES = 2
ROUNDS = 200  # of each workload, on each machine
IDLE_SECONDS = 320  # Linux closes a connection after 300


def wait_for(name):
    while name not in os.listdir("."):
        time.sleep(0.02)


def announce(name):
    open(name, "w").close()


def meet(name, me):
    announce(f"{name}.{me}")
    for other in range(MACHINES):
        wait_for(f"{name}.{other}")


def increment(name):
    with open(name, "a+") as file:
        file.seek(0)
        count = int(file.read() or 0)
    with open(name, "w") as file:
        file.write(str(count + 1))


def count_with_filelock(me):
    for _ in range(ROUNDS):
        with filelock.FileLock("filelock.lock"):
            increment("filelock")
        time.sleep(0.02)


def read_counter(name):
    with open(name) as file:
        return int(file.read())


def whole_file(kind):
    return struct.pack("hhqqi", kind, os.SEEK_SET, 0, 0, 0)


def count_with_every_kind(me):
    """Waits for each kind of lock in turn, and keeps the file that it locks open."""
    kinds = [
        lambda fd, on: fcntl.flock(fd, fcntl.LOCK_EX if on else fcntl.LOCK_UN),
        lambda fd, on: fcntl.lockf(fd, fcntl.LOCK_EX if on else fcntl.LOCK_UN, 8),
        lambda fd, on: fcntl.fcntl(fd, fcntl.F_OFD_SETLKW, whole_file(fcntl.F_WRLCK if on else fcntl.F_UNLCK)),
    ]
    fd = os.open("blocking", os.O_RDWR | os.O_CREAT)
    for n in range(ROUNDS):
        set_lock = kinds[(n + me) % len(kinds)]
        set_lock(fd, True)
        os.pwrite(fd, b"%8d" % (int(os.pread(fd, 8, 0) or 0) + 1), 0)
        set_lock(fd, False)
        time.sleep(0.02)
    os.close(fd)


def commit_to_sqlite(me):
    db = sqlite3.connect("sqlite", timeout=300, isolation_level=None)
    db.execute("create table if not exists commits (number integer primary key, machine)")
    for _ in range(ROUNDS):
        db.execute("begin immediate")
        (count,) = db.execute("select count(*) from commits").fetchone()
        db.execute("insert into commits values (?, ?)", (count, me))
        db.execute("commit")
        time.sleep(0.02)
    db.close()


def count_commits(name):
    db = sqlite3.connect(name, timeout=300)
    assert db.execute("pragma journal_mode").fetchone() == ("delete",)
    assert db.execute("pragma integrity_check").fetchone() == ("ok",)
    return db.execute("select count(*) from commits").fetchone()[0]


def contend(me):
    workloads = [
        ("filelock", count_with_filelock, read_counter),
        ("blocking", count_with_every_kind, read_counter),
        ("sqlite", commit_to_sqlite, count_commits),
    ]
    for name, work, count in workloads:
        meet(f"start-{name}", me)
        started = time.monotonic()
        work(me)
        meet(f"end-{name}", me)
        total = count(name)
        if me == 0:
            print(f"  {name}: {total} of {MACHINES * ROUNDS} in {time.monotonic() - started:.0f} s", flush=True)
        assert total == MACHINES * ROUNDS, f"{name} kept {total}"


def hand_over(me):
    """Each machine in turn waits for a short time, for a long time, and until it is interrupted."""

    def interrupt(*_):
        raise TimeoutError

    signal.signal(signal.SIGALRM, interrupt)
    fd = os.open("handed", os.O_RDWR | os.O_CREAT)
    for waiter in range(MACHINES):
        for held, patience in (1, 0), (5, 0), (6, 3):
            name = f"held-{waiter}-{held}"
            if me != waiter:
                fcntl.lockf(fd, fcntl.LOCK_EX)
            meet(name, me)
            started = time.monotonic()
            if me != waiter:
                time.sleep(held)
                fcntl.lockf(fd, fcntl.LOCK_UN)
            elif patience:
                signal.alarm(patience)
                try:
                    fcntl.lockf(fd, fcntl.LOCK_EX)
                    sys.exit("a wait was not interrupted")
                except TimeoutError:
                    pass
            else:
                fcntl.lockf(fd, fcntl.LOCK_EX)
                late = time.monotonic() - started - held
                print(f"  machine {me} had the lock {late:+.2f} s after a hold of {held} s", flush=True)
                assert -0.5 < late < 10, "30 s means that a callback was lost"
                fcntl.lockf(fd, fcntl.LOCK_UN)
            meet(name + "-done", me)
            if patience and me != waiter:
                time.sleep(0.5)
                fcntl.lockf(fd, fcntl.LOCK_EX | fcntl.LOCK_NB)  # The one that gave up must not have it.
                fcntl.lockf(fd, fcntl.LOCK_UN)
            meet(name + "-checked", me)


def idle(me):
    """The first owner of each machine wants one lock. Its holder is idle until Linux has closed the connection."""
    own, wanted = (os.open(name, os.O_RDWR | os.O_CREAT) for name in (f"own.{me}", "wanted"))
    fcntl.lockf(own, fcntl.LOCK_EX)  # An owner keeps its number while it holds anything.
    if me == 0:
        fcntl.lockf(wanted, fcntl.LOCK_EX)
    for seconds in 0, IDLE_SECONDS:
        time.sleep(seconds)
        meet(f"idle-{seconds}", me)
        if me == 1:
            try:
                fcntl.lockf(wanted, fcntl.LOCK_EX | fcntl.LOCK_NB)
                sys.exit("both machines hold the lock")
            except BlockingIOError:
                print(f"  the other machine is denied after {seconds} s", flush=True)
        meet(f"idle-{seconds}-done", me)
    fcntl.lockf(wanted, fcntl.LOCK_UN)
    meet("released", me)
    if me == 1:
        fcntl.lockf(wanted, fcntl.LOCK_EX | fcntl.LOCK_NB)


def hold():
    """Holds a lock until it is told to go on. Then it must be unable to change anything."""
    fd = os.open("held", os.O_RDWR | os.O_CREAT)
    fcntl.flock(fd, fcntl.LOCK_EX)
    print("holding", flush=True)
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
    signal.sigwait([signal.SIGUSR1])

    def overwrite():
        os.pwrite(fd, b"stale", 0)
        os.fsync(fd)

    for change in overwrite, lambda: increment("beside"):
        try:
            change()
            sys.exit("a change under a lost lock succeeded")
        except OSError as error:
            print(f"  a change under the lost lock fails: {error}", flush=True)


def take():
    started = time.monotonic()
    fcntl.flock(os.open("held", os.O_RDWR), fcntl.LOCK_EX)
    print(f"  another machine has the lock after {time.monotonic() - started:.0f} s", flush=True)


os.chdir(sys.argv[1])
{"contend": contend, "hand-over": hand_over, "idle": idle, "hold": hold, "take": take}[sys.argv[2]](*map(int, sys.argv[3:]))
