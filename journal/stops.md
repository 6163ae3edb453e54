# Stops without a negotiation

## The problem

Bugs 624, 684, 706, 723, 791, 792, 811 and 842 were all one question: may an owner leave a last copy on its disk? It did
so only if nobody would take the copy, and so had to learn why nothing moved. Without masters it asked every other owner,
once a second, whether that one had masters. Each fix added a case, and the next check found an order of signals that
hung. The tests of 811 and 842 came to contradict each other: they differ only in when a signal arrives. An owner that is
cut off cannot tell that from a fleet that is shutting down.

## The options

| Option | Outcome |
|---|---|
| Stay unless sure, as 0.3 did | Four open stalls. A host that cannot power off is switched off, which loses more. |
| Give a drain up once the others have stopped | Tried twice. `poolkv remove` then lost 27 of 80 pins ([811](bugs/811-a-drain-ends-beside-another.md)). |
| An order that says that the fleet shuts down | It needs masters, and a UPS or a power button gives none. |
| **Always leave the copy on the disk, and guard what could destroy it** | Chosen. The root knows what the owner cannot, and knows it when it matters: at the removal. |

So an owner with a sound disk writes everything, moves what moves, closes the disk and goes.
[The rules](../spec/owners.md#stopping-an-owner) have the details. Another holder's word and the roster remain only as
short cuts: without them every shutdown with a pin would take a whole `--drain-timeout`.

A stop also evicted what its disk had no room for, which needed masters. The disk's room is now promised before a copy is
taken, so that is gone too.

## Receipts

An owner without a sound disk can only count on others. What a closing holder had read back for it used to end with its
process, and without masters it counted only on a record that was later than the last known death. Now a replaced holder
stays a former one, so a closed disk's copy stays good whatever the masters have done meanwhile.

- **One bit for a copy** was the first design. A review broke it with four faults: H closes, H's disk dies, H is fenced,
  and B, which has heard of that, stops on its receipt with the last copy. With two faults nobody ever leaves on a
  receipt, so the first model had passed. A receipt now names its holder.
- **Where it lies.** A new layout of the pool's table would make an older release drop the pool. So it lies in four
  bytes that were padding. Those could hold anything, under a right checksum, and so four more have a CRC of the receipt
  and its value. None is given before format 13, so a rollback finds none.
- **The root's word stays** for a holder that was paused or away at the closing. We hoped to fold it into receipts, but
  an heir cannot tell which of its copies [came later](bugs/683-a-missed-closing-holds-a-stop.md).

## What the model found

[stops.pml](../spec/stops.pml) has three owners, each with a sound disk, a bad one or none, and any four faults.

| Moves | States | Time | Errors |
|---|---|---|---|
| 1, as in CI | 12.1 million | 80 s on a busy machine | None, and all 12 variants are caught |
| 2, by hash compaction | 46.5 million | 373 s, in 3.8 GB | None |

It found a loss without any failure. C, which has no disk, replaces H, and H is released. Neither H nor B hears of that.
H closes, and B gets a receipt. B restarts, and vouches for its copy before its claim is answered, as an heir always did.
C goes on that word, and B on the receipt. So a copy with a receipt is now vouched for only on a record that names the
asker. That record has ended the receipt.

Two wrong guesses were the model's own. It first kept only holders with sound disks as former ones: a disk that is
mended later then gives a false receipt. And its first assertion excused so much that a stop on a diskless holder's old
word was not caught. For a pin, only the loss of a disk is an excuse now.

## The cost

- Without masters, a stop that has pins, or no sound disk, takes ten seconds at least. 0.3 went at its `--drain-timeout`,
  if all others had answered.
- At first, an owner without a sound disk went on its receipts whenever it was cut off. That
  [lost values](bugs/980-a-cut-off-owner-goes-on-a-lost-disk.md), so it now needs a master's farewell, as
  [a holder's word does](bugs/995-a-cut-off-owner-goes-on-a-released-holder.md). It still leaves its pool with the keeper.
- A drained owner [keeps 0.3's stalls](bugs/981-a-drain-ends-under-an-old-root.md) until the upgrade is finished.
- Owners without disks that are stuck together still make way for the oldest. That, and all else in the leaders'
  `Departures` and `DrainLine`, turned out to serve drains and not the negotiation.
- We had reckoned with 130 lines fewer, and the code is about 100 longer. Receipts and named stages took more than the
  negotiation gave back.

## Receipts removed

Receipts let an owner without a sound disk stop without masters. They lost values three times: in bugs
[980](bugs/980-a-cut-off-owner-goes-on-a-lost-disk.md), [995](bugs/995-a-cut-off-owner-goes-on-a-released-holder.md) and
[997](bugs/997-a-farewell-outlasts-the-masters-absence.md). Each time, an owner that was cut off took a running fleet for
one that had shut down. No message can tell the two apart, since the cut may begin just after it.

| Option | Verdict |
|---|---|
| Let any owner with a lease end the farewell | A cut can hide those too. |
| Let a farewell expire | The window gets shorter, and stays. |
| Await every owner's answer, as 0.3 did | It is safe, and stalls as soon as one host has gone unheard. It is the negotiation that bred eight bugs. |
| **Count on nothing without a lease** | Chosen. It is [a stall](bugs/684-a-bad-disk-keeps-its-host-on.md), and only of an owner whose disk is bad or absent. |

Such an owner has nothing to write, so to be killed costs it no more than to go. What is paid is the wait of its host's
service manager. 0.3 did go in the simplest order of signals, so in that case this release is slower to stop.

Receipts, the farewell, and the trust in a holder's sound disk went together, with six sabotage switches. The kept pool's
table is 0.3's again.

**The model had excused these losses.** It let any owner off that had not heard of a lost copy. Now it excuses only a loss
that the masters' record does not show, and so catches a closed disk that counts on an old record.
