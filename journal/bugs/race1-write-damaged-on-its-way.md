# RACE1: a large write that was damaged on its way to a drive was acked

**How it showed.** The review of 7fcd523 had one server of each enclosure flip bits in what it relayed. All 40 PUTs of 4 MiB were acked, and about three could never be read.

**Cause.** A frame's checksum left out Bulk bytes, since their users check them end to end. That holds for reads. Nobody reads a write before its ack.

**Fix.** In version 5 of the wire, a Bulk write carries a CRC-32C of its data. An enclosure that finds it wrong drops the connection, and the write goes through the other server.
A front-end first asks each new connection whether its enclosure knows the form, and does without if not. Older servers pass it on unchanged.

**Tests.** `TestAWriteThatIsDamagedOnItsWayGoesThroughTheOtherServer` and `TestAnOlderEnclosureIsSentNoDataSums` in `internal/fabric/tcp`, and `TestEveryFlippedBitOfABulkWriteIsCaught` in `internal/fabric/wire`.
`TestUpgradeFromTheLastReleaseAndBack` runs versions 4 and 5 side by side.

**Cost.** A CRC-32C of each written byte at both ends, which was not measured. One more round trip when a connection for writes or urgent Ops is made.
A write is checked only once both its front-end and its enclosure have been upgraded.
