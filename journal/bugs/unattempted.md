# Bugs of 613619b0 for which no fix has been built

The review of 613619b0 found these, most of them only by reading. [The known issues](../../docs/known-issues.md) say what users would see, and which of them have a marked test under an older name.

| ID | Cause | A fix to try, and what is in its way |
|---|---|---|
| LIMIT27 | A copy is known by its files' times of birth, which a clone of the disk keeps, and some file systems lack | Bind labels to devices' serials, and refuse such file systems |
| LOG27 | Another program's write to a running drive is noticed only when inotify's event is read | None is known short of owning the device |
| LOG16 | Wire version 4 has no proof of addresses, and nothing after a handshake is authenticated without TLS | [The upgrade from 7fcd523](../../docs/upgrading-older.md) runs new front-ends against servers of version 4, so that must be given up first |
| LIMIT18 | The default socket is abstract, so anybody can take its name | A `RuntimeDirectory` in the units. An enclosure and both its servers must then change at once, and it needs a trial under systemd |
| LOG18, LOG19, LOG20 | The limits on memory, lock records and handshakes are for each key, front-end or address | Limits for the sum |
| FLASH6 | Only the oldest session adopts a copy, and that may be of b52cb85. Reproduced | Let the first session that knows of copies adopt them. It is not known whether that is safe beside one that does not |
| RECORD4 | Until a front-end has read a new project, it sees a quota of 0. Reproduced | Have `mayGain` bound the leaps of a project that it does not know |
| LOG15 | A floating address's connections are recorded five times a second | Record each before its first answer |
| LOG22, LOG39 | Files that are held only now and then count for nobody. Beyond about 150 front-ends, usage is summed too slowly | |
| LOG34, LOG35, LOG36 | A recovery from drives that all predate an upgrade forgets the features. No strip is moved to make way for another. Nothing mends a page that has been written off | |
| LOG23, LOG37 | The judge avoids healthy enclosures on starved hosts. Each front-end counts a client's refusals alone | |
| LOG41 to LOG46 | Tests that have failed now and then, with no cause found | Not tried again |
