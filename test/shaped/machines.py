#!/usr/bin/env -S python3 -B
"""Runs shell commands as if on separate machines, to try a series of scripts/machines.sh's steps on one.

    test/shaped/machines.py [OPTION...] COMMAND...

Each COMMAND runs on all machines at once, and the next begins when all have ended. It finds its machine's
name in $HOST, and the settings of scripts/machines.sh in its environment. For example:

    test/shaped/machines.py 'scripts/machines.sh $HOST start bin/shoal' \\
        'scripts/machines.sh $HOST bench bin/shoal train --table' 'scripts/machines.sh $HOST stop'

A machine is a network namespace with a name, a host name and a directory. It needs root, ip, tc, nsenter and unshare.
"""

import argparse
import os
import secrets
import subprocess
import sys
import time

import network


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    option = parser.add_argument
    option("commands", nargs="+", metavar="COMMAND")
    option("--dir", default="/var/tmp/shoal-rehearsal", type=os.path.abspath, help="for the machines' directories; results stay there")
    for role, count in ("enclosure", 4), ("frontend", 4), ("client", 2):
        option(f"--{role}s", type=int, default=count, help="machines, with one each")
    option("--link", action="append", default=[], metavar="HOST=MB_PER_S", help="hold a machine's link to a rate")
    return parser.parse_args()


def start_machines(names: list[str], directory: str) -> dict[str, network.Machine]:
    """Returns the machines, which can reach each other by these names."""
    network.start_switch(has_bridge=False)
    machines = {name: network.Machine(number) for number, name in enumerate(names)}
    with open(f"{directory}/hosts", "w") as hosts:
        hosts.writelines(["127.0.0.1 localhost\n", *(f"{machine.address} {name}\n" for name, machine in machines.items())])
    subprocess.run(["mount", "--bind", hosts.name, "/etc/hosts"], check=True)
    return machines


def run_everywhere(command: str, machines: dict[str, network.Machine], directory: str) -> bool:
    """Returns whether the command succeeded on all."""
    began = time.monotonic()
    running = {
        name: subprocess.Popen(
            [*machine.enter, "unshare", "--uts", "bash", "-c", f"hostname $HOST; {command}"],
            env=os.environ | {"HOST": name, "DIR": f"{directory}/{name}"},
        )
        for name, machine in machines.items()
    }
    failed = [name for name, process in running.items() if process.wait()]
    print(f"{time.monotonic() - began:.1f} s: {command}", *(["failed on", *failed] if failed else []), file=sys.stderr)
    return not failed


def main() -> None:
    options = parse_options()
    if os.getpid() != 1:  # When process 1 ends, so does every node. Mounts stay within the namespace.
        os.execvp("unshare", ["unshare", "--net", "--pid", "--mount-proc", "--kill-child", *sys.argv])
    os.makedirs(options.dir, exist_ok=True)
    with open(f"{options.dir}/key", "w") as key:
        key.write(secrets.token_hex(32))
    os.environ.update(KEY_FILE=key.name, RESULTS=f"{options.dir}/results", CLIENT_NETWORK=network.Machine.clients, ENCLOSURES="1", FRONTENDS="1")
    names = []
    for role in "enclosure", "frontend", "client":
        hosts = [f"{role}{n}" for n in range(getattr(options, role + "s"))]
        os.environ[f"{role.upper()}_HOSTS"] = " ".join(hosts)
        names += hosts
    machines = start_machines(names, options.dir)
    for link in options.link:
        name, rate = link.split("=")
        machines[name].limit(float(rate), honours_mark=False)
    sys.exit(not all([run_everywhere(command, machines, options.dir) for command in options.commands]))


main()
