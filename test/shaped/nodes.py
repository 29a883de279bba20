"""Starts a cluster of any build, with each node on the machine and the cores that it is given."""

import json
import os
import secrets
import subprocess
import time

FIRST_SERVER_PORT, FIRST_FRONTEND_PORT = 21000, 22000
SEED_ENCLOSURES = 3
START_SECONDS = 60


def pinned(cores):
    return ["taskset", "-c", cores] if cores else []


def eventually(argv):
    deadline = time.monotonic() + START_SECONDS
    while (run := subprocess.run(argv, capture_output=True, text=True)).returncode:
        if time.monotonic() > deadline:
            raise SystemExit(f"{' '.join(argv)}: {run.stderr}")
        time.sleep(0.1)
    return run.stdout


class Cluster:
    def __init__(self, binary, directory, client):
        self.binary, self.directory, self.client = binary, directory, client
        self.path, key_file = f"{directory}/cluster.json", f"{directory}/key"
        with open(os.open(key_file, os.O_WRONLY | os.O_CREAT, 0o600), "w") as key:
            key.write(secrets.token_hex(32))
        self.frontend_machines, self.processes = [], []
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

    def tool(self, *arguments):
        return eventually([*self.client.enter, self.binary, *arguments, *self.key_flag])

    def seed_flag(self):
        return "--seed=" + ",".join(self.file["seeds"])

    def add_enclosure(self, machine, cores, drive_size):
        number = len(self.file["enclosures"])
        name, prefix = f"enc{number}", machine.enter + pinned(cores)
        drive, common = f"{self.directory}/{name}", ["--socket", f"@{name}", "--crowded"]
        process = self.start(name, prefix, ["enclosure", "--create", "--drive", drive, "--drive-size", drive_size, "--cpus=2", *common])
        addresses = [f"{machine.address}:{FIRST_SERVER_PORT + 2 * number + n}" for n in range(2)]
        servers = [{"addr": a, **self.start(a, prefix, ["server", "--listen", a, "--cpus=1", *common])} for a in addresses]
        self.file["enclosures"].append({"name": name, "drives": [drive], "servers": servers, **process})
        if number < SEED_ENCLOSURES:
            self.file["seeds"] += addresses

    def format(self):
        self.tool("format", "-y", "--buffer-size=64MiB", *(",".join(s["addr"] for s in e["servers"]) for e in self.file["enclosures"]))
        self.tool("export", "add", "/", "--network", self.client.clients, "--any-port", "--no-root-squash", self.seed_flag())
        key = json.loads(self.tool("key", "create", "root", "--uid=0", "--gid=0", "--grant=*=read-write", "--json", self.seed_flag()))
        self.file.update(access_key=key["id"], secret_key=key["secret"])

    def add_frontend(self, machine, cores, flags):
        number = len(self.file["frontends"])
        name = f"fe{number}"
        port = FIRST_FRONTEND_PORT + 3 * number
        s3, nfs, admin = f"{machine.address}:{port}", f"{machine.address}:{port + 1}", f"127.0.0.1:{port + 2}"
        self.frontend_machines.append(machine)
        arguments = ["frontend", "--name", name, "--s3", s3, "--nfs", nfs, "--admin", admin, self.seed_flag(), *flags]
        process = self.start(name, machine.enter + pinned(cores), arguments)
        self.file["frontends"].append({"name": name, "s3": f"http://{s3}", "nfs": nfs, "mount": nfs, "admin": f"http://{admin}", **process})

    def ask_frontends(self, page):
        curl = ["curl", "--silent", "--show-error", "--fail", "--noproxy", "*"]
        return "".join(eventually([*m.enter, *curl, f"{f['admin']}/{page}"]) for m, f in zip(self.frontend_machines, self.file["frontends"]))

    def total(self, metric):
        return sum(float(line.split()[-1]) for line in self.ask_frontends("metrics").splitlines() if line.startswith(metric + " "))

    def await_service(self):
        self.ask_frontends("healthz")
        with open(self.path, "w") as file:
            json.dump(self.file, file)

    def bytes_in_stripes(self):
        """Counts all that was ever written to them: parity, padding and stripes that were given up."""
        return sum(os.stat(f"{e['drives'][0]}/shoal.bulk").st_blocks * 512 for e in self.file["enclosures"])
