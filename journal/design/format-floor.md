# One floor under the formats

2027-01-10. Status: in use.

A front-end serves only a cluster that has all 37 features of release 25d8cf4e, and whose older records have been migrated.
`shoal upgrade` raises any older cluster to that floor. Nodes and pages of another format are refused by name.

**The problem.** The review of 25d8cf4e counted 43 checks of features in 35 files, each with a second way to write. Every change to
the namespace had to be right in both. It also found that pages, nodes and segments accept exactly one version, and that a page's version is only mixed into
its checksum, so another would read as rot. The redesign of the data path changes such formats, and every kept cluster must still open.

## The floor

| Option | Verdict |
|---|---|
| Demand the last release's own `shoal upgrade` first, as the review proposed | It deletes the most: the migration would go too, about 400 lines. But old data would then need a chain of old programs |
| One number for the format, as Pebble has | Sessions of 25d8cf4e tell how many features they know, and its map lists their names. The list must stay while that release runs beside us |
| Keep the names, as one list that is checked once, at joining | Chosen |

Twelve features had been retired in that way already. The new part is that **the migration belongs to the floor.** Before, a front-end served while links were uncounted,
and most of `fs/trash_uncounted.go` kept the trash safe meanwhile. Now only `shoal upgrade` and `shoal fsck` may join until the map says `Migrated`. That field keeps its old name in the JSON.

**An operator who has moved to 25d8cf4e, but has not run its `shoal upgrade`,** must not need an outage. So the command has two stages. The first enables
only what 25d8cf4e knows, and migrates while those front-ends serve. The second enables this build's own features, and is refused until they have gone.
One stage would have been refused as a whole, while the new front-ends were refused too.

## What was migrated, and what is still read

| Older form | Choice | Why |
|---|---|---|
| Names in the trash that do not hold their files; files with no count of names outside their project | Migrated | The walk existed. Their guards in the sweep, the restore and `trash empty` have gone |
| Bytes beyond a file's end | Migrated | The same walk |
| Chunks that are numbered upwards, before ad61e82; a rebuild by lineage, before b52cb85 | Refused | Neither was released. The review would delete both checks, but the first reads as holes and the second can lose a page's last copy. The first has left the front-ends' start |
| `.shoal-unlinked-` names | Read | A cluster at the floor may have them, and is due no walk. They are no longer made: such a name is now ordinary, and no longer passes a quota or the rules of LINK |
| A restore's plan whose item a kept name has taken over | Read | A plan lasts until its restore is run again, which may be after the migration |
| Map leases without marks, and receipts from before seals | Read | One flag each |
| A secret that keys more than the lanes | Read | Changing it would move every directory entry |

Five checks stay, for observers below the floor. A read that lacks room must not wait for the map to list its sole holders, since nobody heals that map.

## Nodes and pages

**A node** had its format in its first byte, but only the root's was looked at, when the tree was opened. Any other node of a later format would have been searched as if it
were ours, or taken for a freed cell and dropped from its parent. Now such a node never counts as existing, so every search goes on to fetch it, and fails there.
That is one comparison of a byte for each node on a path. The sweep and `fsck` give the same error.

**A page** has no spare bits in its header.

| Option | Verdict |
|---|---|
| If a header's sum is wrong, try it under other versions | Every path that judges a copy would need a third answer beside sound and rotten: reads, mending, salvage and the audit |
| A byte in the page | It is itself a new format, and rot in that byte would then pass for a later build |
| A `PageFormat` for each group, in the map | Chosen. The map's decoder refuses one that it does not know, as it does a feature, before any page is read. It is 0 today, so the map's bytes are unchanged |

No second format exists, so nothing converts a group yet.

## Lines

| | Deleted | Added |
|---|---|---|
| The product, for the floor and the checks of formats | 961 | 464 |
| The product, for `--skip-damaged` afterwards | 42 | 99 |
| Tests | 583 | 470 |

Some of both is code that moved into `fs/migrate.go`. The review had guessed 800 lines, with the migration.
Twenty-four tests went, which checked a cluster with one of these features off, the making of hidden names, or a build older than 25d8cf4e.

## Wrong guesses

- **The first floor locked out a cluster with one lost page.** Its scans failed for good, `fsck --repair` cannot bring a page back, and no front-end could start. Before, the rest of such a cluster served.
  Now the migration stops, and says so, and `--skip-damaged` goes round. That is no default, since a drive that came back later would bring old forms under a map that denies them.
- **The check of a node's format failed an old test of stale hints.** A piece of a split that is not linked yet points at address 0, which is a ledger, whose first byte is anything. That address is exempt.
  The first fix exempted only a pointer with no birth either, and passed once by luck.
- **The first test of a killed upgrade seldom reached the migration.** Enabling the features takes about 100 ms, and the delays had grown too coarse by then: 9 of 68 kills came later. The delays now start again there.
  A test in virtual time kills the migration at each of its writes.
- The wire had nothing to delete. It has spoken only version 5 since 25d8cf4e, and that release's enclosures still wait to be asked for their throughput.

## What a tester tried

**Found: `shoal upgrade` no longer refused a cluster from before ad61e82.** The check had moved behind `fs.Open`, after which the old chunks count as malformed, and it passes over damage.
So the features were enabled, which shut out the only build that can read those files, and the migration then advised `--skip-damaged`. The test that showed the refusal had been
deleted with those of older builds, and the one that was left calls the check on a bare DB. The check has a DB of its own again.
`test/faults/upgrade/unreleased_test.go` has both refusals back, and also shows that the old build serves again afterwards.

| On real processes | Result |
|---|---|
| 25d8cf4e with projects, snapshots, clones, trash, hard links, uploads and open deleted files, under its own native mount and two writers of one conditional counter. Every node was rolled forward, back and forward, and `shoal upgrade --count-links` was killed at growing delays | All 577 files read right, also with an enclosure dead. The counter had all its 1,258 steps. Each build's `fsck` was clean |
| b52cb85, with the metadata 85% full and 6,000 files that had both their names in the trash | Migrated in 10 s, out of the reserve. Deletes then made room, and sampled names were restored |
| b52cb85, with an enclosure dead and its metadata rebuilt | Migrated, and clean |
| The same, but not rebuilt before the enclosures were restarted | Refused before any feature is enabled, until the enclosure is back. A cluster of this build waits in that state too. The manual now says so |

A wrong guess: the last row was first taken for a fault of the floor, and the command was made to go on without reading the tree. That only enabled the features before it failed, and was taken back.

Not tried on real processes: `--skip-damaged`, a migration that needs more than the reserve, and a recovery. An attempt at the last rolled back so many drives that the root was lost.
