# Volumes for Kubernetes

A lab that runs its jobs on Kubernetes had no way to give a pod a volume. Projects, snapshots, clones and the native mount were all there,
so the driver is mostly glue. Two parts needed a design: controllers that race or die, and mounts that outlive the driver.

## Controllers need no lock

Kubernetes repeats a call until it succeeds, and elects one controller. But an election does not stop an old leader that was only paused.

| Option | |
|---|---|
| `project add` at the final path, and repeat what is missing | Rejected on paper. A half-made clone is visible. A late call to grow makes a deleted volume again. Nothing tells a volume from an operator's directory |
| A lock for each name | Rejected on paper. It needs a lease, and then a guard on every write of a clone |
| A directory around each volume, with its record inside | Rejected on paper. Paths get another level, and that directory is still removed by name |
| **Make it aside, and give it its name with one rename that replaces nothing. Remove a name only if it still means the same inode** | Chosen. It needed two small methods in `fs` |

The tests pause a controller before and after each of its swaps, let another do the same work or the opposite, and then wake or kill the first.
Each of these faults was planted, and failed a test: a plain rename, which replaces a rival's volume while that is empty; a removal by name; a removal without a record.

**Snapshots.** A project that has snapshots cannot be removed. CSI allows DeleteVolume to refuse then, but the PersistentVolume would stay, and fail for as long as a snapshot is kept.
So the volume is marked, and goes with its last snapshot. Its live files stay until then. Emptying it would free only what was written since that snapshot.

**Long clones.** A clone takes time by its files, and Kubernetes gives a call a minute. So the work does not end with the call, and the repeated call joins it.

**Sessions.** One for each call would change the map twice for each. One for good would hold up `shoal upgrade`. A session is shared, and ends after 30 idle seconds.

**Bursts.** Each project that is begun makes all that are being added list the projects again. Two bursts of 100 claims, on four busy cores with the cluster, three runs in turn:

| Projects added at once | First burst, s | Second, s | The controller's CPU, s |
|---|---|---|---|
| All | 8.9, 8.6, 10.7 | 13.4, 14.0, 14.5 | 35, 35, 38 |
| Four | 4.5, 5.8, 5.7 | 5.3, 6.5, 7.5 | 10, 11, 11 |

An earlier run with four, which was not taken in turn, had 14.3 and 12.0 s, against 6.0 and 11.5 s. One claim alone takes 0.25 s. Thousands of volumes were not tried.

## Mounts outlive the driver

When a container ends, its whole cgroup is killed, and its files and namespaces go. Only the last option was built.

| Option | |
|---|---|
| Mount again after a restart | Running pods keep the dead mount |
| Hand `/dev/fuse` to the next driver | The process also has the open files, locks, twins and unsent bytes. A kill leaves no time to hand those over |
| A pod for each mount | Kubernetes would count its memory. But every node would need the right to make privileged pods, and so could get the cluster's key |
| A systemd unit for each mount | It needs systemd, and a copy of the program on the machine |
| **Start it in the machine's namespaces, and in a cgroup of its own** | Chosen. It costs `hostPID`, which the mount needs anyway, and cgroup v2. Kubernetes does not count its memory |

The program is static, and `/proc/self/exe` leads to it from any namespace, so nothing is installed on the machine.

A driver can be killed while its child is still mounting. Its successor sees no mount, and would start a second. So the child shares the driver's `flock` until it has mounted.
With that taken out, the test found two processes. With the cgroup taken out, an open file got `ENOTCONN`.

## What gRPC costs

Every node and mount is this binary. `shoal version`, 300 runs each on a busy machine; the later builds have a few other changes too.

| | Size, MB | Time, ms | Resident, MB |
|---|---|---|---|
| Before | 37.8 | 19.6 ± 2.7 | 16.4 |
| With gRPC | 50.0 | 23.5 ± 4.9 | 20.8 |
| With the tag `grpcnotrace` | 40.7 | 23.2 ± 4.5 | 18.6 |

`make`, the packages and the image give the tag. A plain `go build` works without it. A second binary was not worth 3 MB.

## On Kubernetes

Kubernetes 1.34.3's API server, controller manager and scheduler ran on loopback, with RBAC. Two QEMU guests were the nodes, each with Linux 6.1, systemd,
cgroup v2, containerd 1.6 and the kubelet. The sidecars were built from the releases that the manifests name, and each image was its one static binary.
The manifests were changed only in that the controller had one replica, the machine's network, and the API server's address. The pods were shell scripts, as uid 1000.

| Step | Outcome |
|---|---|
| A pod on each node appends a number each second, through a descriptor that it keeps open | Each sees the other's file |
| The drivers' pods are deleted. Later one driver is killed, and its kubelet restarted | No write fails. The mount is a child of systemd, and logs to its journal |
| The claim grows from 10 to 20 GiB | `df` shows that in a running pod |
| The examples' snapshot, restore, clone and corpus | All are bound. The copies have the earlier numbers. The corpus refuses a write |
| A mount is killed | Its pod gets `ENOTCONN`. A new pod on that node gets the volume |
| The claims are deleted, and then the snapshot | No volume is left, and no mount on the node that was looked at. `fsck` is clean |

The kubelet's metrics were not read: the API server would not pass a request on to a node with a loopback address.

## What it found elsewhere

`df` in an empty project showed as used whatever part of its quota the cluster had no room for. The kubelet would have reported such a volume as nearly full.
FSSTAT has one figure for what is unused and one for what is available, and now gives each.

## Left as it is

A snapshot that is refused after its name was claimed, as the 257th is, leaves its record: one symbolic link. To remove it could orphan a rival's snapshot.

## Independent trials

| Trial | Outcome |
|---|---|
| Deletes by ten static, malformed or made-up IDs, by the ID of an earlier volume of the same name, and of an operator's snapshot | Nothing was removed |
| DeleteVolume races a snapshot or a clone, 30 times | 18 whole copies and 12 NotFound. No source was left |
| The driver is killed under two published mounts | Both went on, and the read-only one stayed so |
| A deleted volume is published, after another has been made with its name | **It mounted the new one,** since a node went by the path. Nodes now compare the top's inode number with the one in the ID, at each stage and publish, and answer NotFound |
