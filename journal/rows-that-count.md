# When a row counts

## The problem

Five functions said whether a row on disk could be counted on: the stop's, the read-back's, the closed disks', the handover's and the spares'. No two agreed, and only one looked at a drive's reads.
Testers lost values in five ways by that, bugs [1401](bugs/1401-torn-rows-count.md) to [1405](bugs/1405-removal-counts-on-a-dead-drive.md).

The simulator had missed them all. Each of its faults healed before anything was judged, none struck only reads or only syncs, and its oracle excused any row that a fault had harmed.
It now ends some runs with [a drive that stays bad](../tests/sim/lasting_faults.cc), and excuses no harm that the owner was warned of while it had the bytes in memory. Without `prove-after-errors` it now loses a value within 20 seeds.

## The rule

`RowTrust` gives [one verdict](../src/owner/core/disk/README.md#when-a-row-counts) to all five.

| Option | Verdict |
|---|---|
| After an error, a row counts if this run has ever read it | A read from before the fault proves nothing. |
| It must have been read since the *latest* error | By reading, one bad sector or a flaky drive would void the reads for ever, and the fleet could not stop. |
| **Since the first error, and once more by a stop.** No row counts from an error until some read succeeds. | Built. It takes one byte for each row. |
| An inherited row of a closed drive counts unread | A restart would forget that the drive had erred. The scrub and new puts soon leave few such rows in the pool, so to read them costs little. |
| Ask the rule when a copy leaves memory, too | No. A refusal there evicts the value at its other holders. |

A stop measures its progress by rows that come to count, since a drive that loses its writes finishes them for ever.
Our first count took every successful read for progress. Each error then made good rows unproven for a moment, and they were read and counted again. In 5 of 300 seeds the stop never turned to a drain.

## Torn rows

A row is written before its pages are synced. An heir must not claim a torn one, must not read the whole disk, and no format may change.

| Option | Verdict |
|---|---|
| Read every row of an unclosed disk before its claim | Minutes for 512 GiB. And an heir that closes the disk before it is through passes torn rows on: see [1263](bugs/1263-one-row-while-a-value-moves.md). |
| Write a row only once its pages are synced | A mere crash of the process would then lose the last second, for values that have left a kept pool. |
| Put the last synced row into the label | A new field. |
| Let headers and rows share one count | The count of syncs is also a disk's mark, which an old copy of a busy drive would then overtake sooner. |
| **The upper 40 bits of a row's sequence name the sync that covers it** | Built. The sequence still only rises, so 0.4 reads it as before. |

The drive reads the uncovered rows while it opens, and the first sync clears the torn ones before it writes a label. So no doubt has to pass from run to run, and the core needs no change.

Release 0.4 only counted its writes, so its rows prove nothing. Of an unclosed disk the opening therefore also reads the rows that name the newest sync, up to 4 GiB.

## What it costs

After a crash a drive opens later by the time to read its last second, whatever its size.

One owner with a full disk of 2 GiB on tmpfs was killed with its keeper amid puts of 1 MiB, three times, on four busy cores:

| | Rows read while opening, of about 2,000 | Opened after | Ready after |
|---|---|---|---|
| 0.4 | None | 4 to 5 ms | 0.37, 0.57 and 0.76 s |
| Now | 573 to 644 | 76 to 95 ms | 0.54, 0.54 and 0.77 s |

A real drive and a larger disk were not timed. At the default write limit a second's rows are 256 MiB, and more in a burst.

A stop reads up to a pool's worth, if its drive has erred or its rows are inherited.

## What is left

- No read shows that a drive has lost the write of a *row*, and kept its pages.
- A drive that lies unnoticed still loses a value whose other holders are dead. That is R faults.
- If a sync fails, the next succeeds, and the power fails before the read-back, the rows of the second before the failure are claimed unread.
- A torn row counts if the opening cannot read it ([1619](bugs/1619-torn-rows-that-cannot-be-read.md)).
- A drive that spoils only some rows passes its probe, so a removal may count on those rows.
- A former holder gives its row up once the new holder's disk has not synced for a minute. A power cut there then loses that copy.
- A row that a power cut had torn under 0.4, and that 0.4 had claimed, waits for the scrub or a load.
