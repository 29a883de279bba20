"""Starts a cluster of any build, with each node on the machine and the cores that it is given."""

import json
import os
import secrets
import signal
import subprocess
import time

FIRST_SERVER_PORT, FIRST_FRONTEND_PORT, FIRST_RELAY_PORT = 21000, 22000, 23000
SEED_ENCLOSURES = 3
FLOATING_NETWORK = "10.88.250"
START_SECONDS = 60
THROTTLE_SECONDS = 0.1


def pinned(cores):
    return ["taskset", "-c", cores] if cores else []


def eventually(argv):
    deadline = time.monotonic() + START_SECONDS
    while (run := subprocess.run(argv, capture_output=True, text=True)).returncode:
        if time.monotonic() > deadline:
            raise SystemExit(f"{' '.join(argv)}: {run.stderr}")
        time.sleep(0.1)
    return run.stdout


def keep_throttled(processes: list[subprocess.Popen], share: float) -> None:
    """Lets processes run for only a share of each period, as a host does that withholds its processors."""
    while True:
        for sign, part in (signal.SIGSTOP, 1 - share), (signal.SIGCONT, share):
            for process in processes:
                process.send_signal(sign)
            time.sleep(part * THROTTLE_SECONDS)


class Cluster:
    def __init__(self, binary, directory, client):
        self.binary, self.directory, self.client = binary, directory, client
        self.path, key_file = f"{directory}/cluster.json", f"{directory}/key"
        with open(os.open(key_file, os.O_WRONLY | os.O_CREAT, 0o600), "w") as key:
            key.write(secrets.token_hex(32))
        self.token_file = f"{directory}/token"
        with open(self.token_file, "w") as token:
            token.write(secrets.token_hex(16))
        self.frontend_machines, self.processes, self.mounts = [], [], []
        self.more_clients = []  # machines that share the load with the client
        self.stopped = set()  # the numbers of front-ends
        self.prefixes = {}  # each node's address, and the command that runs a program on its machine and cores
        # Otherwise a build that has this flag would encrypt all that passes between the namespaces.
        self.server_flags = [flag for flag in ["--trusted-network"] if flag in eventually([binary, "server", "--help"])]
        self.key_flag = ["--key-file", key_file]
        self.file = {"frontends": [], "enclosures": [], "seeds": [], "region": "us-east-1", "export": "/", "key_file": key_file}

    def start(self, name, prefix, arguments):
        argv = [self.binary, *arguments, *self.key_flag, "--log-file", f"{self.directory}/{name}.log"]
        self.processes.append(subprocess.Popen(prefix + argv))
        return {"pid": self.processes[-1].pid, "argv": argv}

    def stop(self):
        for process in self.processes:
            process.kill()
        for process in self.processes:
            process.wait()
        for mount in self.mounts:
            subprocess.run(["umount", "--no-canonicalize", "--lazy", mount], check=False)

    def tool(self, *arguments):
        return eventually([*self.client.enter, self.binary, *arguments, *self.key_flag])

    def seed_flag(self):
        return "--seed=" + ",".join(self.file["seeds"])

    def add_enclosure(self, machine, cores, drive_count, drive_size):
        number = len(self.file["enclosures"])
        name, prefix = f"enc{number}", machine.enter + pinned(cores)
        drives = [f"{self.directory}/{name}/{n}" for n in range(drive_count)]
        common = ["--socket", f"@{name}", "--crowded"]
        process = self.start(name, prefix, ["enclosure", "--create", *(f"--drive={d}" for d in drives), "--drive-size", drive_size, "--cpus=2", *common])
        addresses = [f"{machine.address}:{FIRST_SERVER_PORT + 2 * number + n}" for n in range(2)]
        servers = [{"addr": a, **self.start(a, prefix, ["server", "--listen", a, "--cpus=1", *common, *self.server_flags])} for a in addresses]
        self.prefixes[name] = machine.address, prefix
        self.file["enclosures"].append({"name": name, "drives": drives, "servers": servers, **process})
        if number < SEED_ENCLOSURES:
            self.file["seeds"] += addresses

    def format(self):
        self.tool("format", "-y", "--buffer-size=64MiB", *(",".join(s["addr"] for s in e["servers"]) for e in self.file["enclosures"]))
        self.tool("export", "add", "/", "--network", self.client.clients, "--any-port", "--no-root-squash", self.seed_flag())
        key = json.loads(self.tool("key", "create", "root", "--uid=0", "--gid=0", "--grant=*=read-write", "--json", self.seed_flag()))
        self.file.update(access_key=key["id"], secret_key=key["secret"])

    def add_frontend(self, machine, cores, flags, floats: bool = False):
        number = len(self.file["frontends"])
        name = f"fe{number}"
        port = FIRST_FRONTEND_PORT + (0 if floats else 3 * number)
        s3, nfs, admin = f"{machine.address}:{port}", f"{machine.address}:{port + 1}", f"{machine.address}:{port + 2}"
        self.frontend_machines.append(machine)
        doors = ["--s3", s3, "--nfs", nfs]
        if floats:
            doors = [f"--s3=:{port}", f"--nfs=:{port + 1}", "--floating-interface=eth0", "--floating-check=none"]
        arguments = ["frontend", "--name", name, *doors, "--admin", admin, "--admin-token-file", self.token_file, self.seed_flag(), *flags]
        self.prefixes[name] = machine.address, machine.enter + pinned(cores)
        process = self.start(name, machine.enter + pinned(cores), arguments)
        self.file["frontends"].append({"name": name, "s3": f"http://{s3}", "nfs": nfs, "mount": nfs, "admin": f"http://{admin}", **process})

    def stop_frontends(self, numbers: range) -> None:
        self.stopped.update(numbers)
        pids = [self.file["frontends"][n]["pid"] for n in numbers]
        for process in (p for p in self.processes if p.pid in pids):
            process.terminate()
            process.wait()

    def restart_frontends(self, numbers: range) -> None:
        for frontend in (self.file["frontends"][n] for n in numbers):
            _, prefix = self.prefixes[frontend["name"]]
            self.processes.append(subprocess.Popen(prefix + frontend["argv"]))
        self.stopped.difference_update(numbers)

    def add_relays(self, binary: str) -> None:
        """Starts a bare relay beside each node, for `shoal bench train --table`."""
        enclosures = self.file["enclosures"]
        for number, node in enumerate(enclosures + self.file["frontends"]):
            address, prefix = self.prefixes[node["name"]]
            port = FIRST_RELAY_PORT + number
            node["relay"] = f"{address}:{port}"
            pids = ",".join(str(process["pid"]) for process in [node, *node.get("servers", [])])
            argv = [binary, "bench", "relay", "--listen", node["relay"], "--pids", pids, "--machine=shared"]
            if "admin" in node:
                argv += ["--admin", node["admin"], "--sinks", ",".join(e["relay"] for e in enclosures)]
            self.processes.append(subprocess.Popen(prefix + argv))
            eventually([*self.client.enter, "bash", "-c", f": </dev/tcp/{address}/{port}"])

    def float_addresses(self, each: int) -> None:
        """Gives each front-end so many floating addresses, and names only those to the load."""
        frontends = {f["name"]: f for f in self.file["frontends"]}
        self.tool("address", "add", f"{FLOATING_NETWORK}.1-{FLOATING_NETWORK}.{each * len(frontends)}", self.seed_flag())
        deadline = time.monotonic() + START_SECONDS
        while True:
            pool = json.loads(self.tool("address", "list", "--json", self.seed_flag()))
            if all(sum(a["frontend"] == name for a in pool) == each for name in frontends):
                break
            if time.monotonic() > deadline:
                raise SystemExit(f"the floating addresses are not spread evenly: {pool}")
            time.sleep(0.5)
        entries = []
        for a in sorted(pool, key=lambda a: list(frontends).index(a["frontend"])):
            nfs = f"{a['address']}:{FIRST_FRONTEND_PORT + 1}"
            entries.append(frontends[a["frontend"]] | {"nfs": nfs, "mount": nfs, "s3": f"http://{a['address']}:{FIRST_FRONTEND_PORT}"})
        with open(self.path, "w") as file:
            json.dump(self.file | {"frontends": entries}, file)

    def add_mount(self, cores: str | None, flags: list[str]) -> None:
        """Mounts the cluster on the client's machine."""
        number = len(self.mounts)
        directory = f"{self.directory}/mount{number}"
        os.mkdir(directory)
        frontend = self.file["frontends"][number % len(self.file["frontends"])]
        argv = [self.binary, "mount", f"nfs://{frontend['nfs']}/", directory, "--foreground", "--log-file", f"{directory}.log", *flags]
        self.processes.append(subprocess.Popen(self.client.enter + pinned(cores) + argv))
        eventually(["mountpoint", directory])
        self.mounts.append(directory)

    def ask_frontends(self, page):
        curl = ["curl", "--silent", "--show-error", "--fail", "--noproxy", "*"]
        running = [pair for n, pair in enumerate(zip(self.frontend_machines, self.file["frontends"])) if n not in self.stopped]
        return "".join(eventually([*m.enter, *curl, f"{f['admin']}/{page}"]) for m, f in running)

    def values(self, metric: str) -> list[float]:
        """Returns a metric of each front-end that has it."""
        return [float(line.split()[-1]) for line in self.ask_frontends("metrics").splitlines() if line.startswith(metric + " ")]

    def epoch(self) -> int:
        return int(max(self.values("shoal_cluster_epoch")))

    def await_service(self):
        self.ask_frontends("healthz")
        with open(self.path, "w") as file:
            json.dump(self.file, file)

    def bytes_in_stripes(self):
        """Counts all that was ever written to them: parity, padding and stripes that were given up."""
        return sum(os.stat(f"{d}/shoal.bulk").st_blocks * 512 for e in self.file["enclosures"] for d in e["drives"])
