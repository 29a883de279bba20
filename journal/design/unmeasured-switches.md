# Switches that were argued, and not measured

Every switch that is off by default names an entry of this journal. These had none, so their reasons are set down here, after the event.
No default was compared with its opposite, and nothing below is a measurement.

| Switch | What it gains | Why it is off | When to turn it on |
|---|---|---|---|
| `shoal frontend --s3-cert` | S3 is encrypted | Only the operator can supply a certificate that clients trust | Where the clients' network is not trusted |
| `shoal frontend --admin-token-file` | Other machines can use the dashboard, with a password | `--admin` is on loopback by default | When `--admin` is not |
| `shoal export add --read-only` | Those clients can change nothing | Jobs write to most exports | For a corpus |
| `shoal export add --no-root-squash` | A client's root can read and change every file | Root on any client would have that power | For machines that administer the files, or back them up |
| `shoal export add --any-port` | Mounts that are not root's are admitted | Any user of a client could pose as any other | Where all those users are trusted, or a balancer controls access |
| `shoal mount --cache` | A second read comes from the kernel's memory | Changes from elsewhere may go unseen for that long | For a corpus that does not change, and is not in a snapshot |

`--cache` has had bugs of its own, among them [APP5](../bugs/app5-cached-name-in-a-private-directory.md), [GULL3](../bugs/gull3-cached-file-replaced.md) and [MOUNT9](../bugs/mount9-cache-misses-own-changes.md).
