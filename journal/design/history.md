# Who ran which command

2027-01-10. `internal/history`, `cmd/shoal/record.go`.

**The problem.** The log of changes has what clients do through front-ends. But tools talk to the enclosures, so `shoal rm -r` and `snapshot delete`, which destroy the most, left no trace.

| Where the record goes | Verdict |
|---|---|
| The front-ends' log of changes | Not built. It is optional, a tool needs no front-end, and each has only its share |
| The machine's syslog | Not built. A container has none, and the operator must guess the machine |
| The map | Not built. It would be atomic with a change of hardware, but every session reads the map, and each record would be an epoch |
| The tree alone | Not enough. `declare-lost` and `recover` run when the tree cannot be written, and `snapshot delete` must work when it is full |
| **The tree, and else a file beside the cluster's key** | Chosen. Whoever runs a tool has that key, and the file then belongs to one cluster |

| Question | Chosen | Why |
|---|---|---|
| Which commands? | All that join as members, and all that confirm a change of the map | A list of the destructive ones would be forgotten at the next command. `project add --trash none` and `chown` destroy something too. Three listings that join as members opt out |
| Before or after? | Both, under one key | A command that is killed may have acted |
| Refuse to act without a record? | No | The commands that would be refused are the ones that mend the cluster |
| Changes of hardware | The file first, and the tree as they end | They run as observers, which cannot write. A member that joined first would take an epoch between the preview and the change |
| Growth | Each write deletes up to four records of over 400 days | It needs no upkeep. A command a minute keeps 576,000 records of about 200 bytes |

A record costs a command two small transactions, and two scans that find nothing.

**What it is not.** The command names its own user, and the cluster's key can rewrite any record. Evidence against an operator needs logins, which the tools do not have.
A `drain` that is killed with SIGKILL has its record only on its own machine.
