# Bugs of 613619b0 for which no fix has been built

The review of 613619b0 found these, most of them only by reading. [The known issues](../../docs/known-issues.md) say what users would see, and which of them have a marked test under an older name.

| ID | Cause | A fix to try, and what is in its way |
|---|---|---|
| LIMIT18 | The default socket is abstract, so anybody can take its name | A `RuntimeDirectory` in the units. An enclosure and both its servers must then change at once, which a rolling upgrade does not do, and it needs a trial under systemd. The same user could still take the port of `--admin`, or a server's. Reproduced |
| LOG18, LOG19 | The limits on memory and lock records are for each key or front-end | Limits for the sum |
| FLASH6 | Only the oldest session adopts a copy, and that may be of b52cb85. Reproduced | Let the first session that knows of copies adopt them. It is not known whether that is safe beside one that does not |
| LOG15 | A floating address's connections are recorded five times a second | Record each before its first answer |
| LOG22, LOG39 | Files that are held only now and then count for nobody. Beyond about 150 front-ends, usage is summed too slowly | |
| LOG34, LOG35, LOG36 | A recovery from drives that all predate an upgrade forgets the features. No strip is moved to make way for another. Nothing mends a page that has been written off. LOG34 and LOG36 are reproduced in simulation. LOG35 did not show in six runs in which a full cluster lost two drives, and got two new ones or a smaller enclosure | |
| LOG23, LOG37 | The judge avoids healthy enclosures on starved hosts. Each front-end counts a client's refusals alone | |
| LOG41 to LOG46 | Tests that have failed now and then, with no cause found | Not tried again |
