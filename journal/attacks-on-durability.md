# Trying to break the rules of durability

An independent test of [former holders](former-holders.md), [tails and charges](tails-and-charges.md), [stops](stops.md) and
[the guard of last copies](last-copies.md). It looked at the seams between
them, and ran each suspect on real processes of this release and of 0.3.

## What broke

| Bug | Seam | This release | 0.3 |
|---|---|---|---|
| [980](bugs/980-a-cut-off-owner-goes-on-a-lost-disk.md) | Receipts, and a cut | 16 of 16 values lost | None |
| [981](bugs/981-a-drain-ends-under-an-old-root.md) | Stops, and an old root | 27 of 80 pins lost | None |
| [982](bugs/982-an-unread-disk-hides-a-former-holder.md) | Former holders, and awaited disks | Pins unreadable | Readable |
| [983](bugs/983-a-former-holder-gives-no-receipt.md), which is open | Former holders, and receipts | A stop stalls | It does too |

## What held

Twelve random runs of 130 s each had four owners with disks, three masters, and one or two copies. Between puts, overwrites
and later pins came drains that were cut short, stops, crashes, failovers, shutdowns, larger disks, and `remove` and
`--fresh` without force. A third of the runs stayed in format 12, and swapped daemons between the two releases instead.
No pin was lost, and no old value came back. These runs cut no power, and filled no disk.

## What was only read

We found no fault in these, and did not run them: torn or stale tails, a disk that shrinks, handovers in the masters'
snapshots, and whether a label of format 13 can reach a disk before `upgrade finish`.
