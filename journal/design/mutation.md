# One way to change names and extents

## The problem

Each operation had to remember five rules by hand: check the directory, move its times, recognise a resent request, keep the trash, and free what it dropped.
Each rule was written in five to eleven places. `Repair` [had forgotten one](../bugs/sheet4-repair-leaves-the-times.md), and snapshots were about to add more.

## The choice

A `mutation` is told which names and chunks are to change, and derives the rest. A directory's count of subdirectories follows from the kinds of the old and the new entry.
The bytes to release follow from a chunk's old and new value.

Three ways to keep operations from going round it were weighed.

| Way | |
|---|---|
| Types: hide `txn.Tx` behind a wrapper | Inodes, receipts and other records are still written directly, under keys that are plain bytes. A wrapper could not tell those from entries |
| A test that reads the source | Keys come from scans and variables, so it would see only the obvious cases |
| **Inspect each commit** | It sees the real key and both values. It costs one look at the key for each record that is written, and any test that reaches the faulty code fails at once |

The last needed `Tx.Inspect` to take several inspectors. It had one slot, which the accounts of projects were using.

No count in `test/costs`, and no outcome in `test/stale`, changed.

## What stayed outside

Quotas and room are checked before bytes are stored, and so before a mutation begins. `SetAttr` changes no name, and keeps its own two ways of recognising a resent request.
