# Testing the disk

**The problem.** An earlier disk tier passed its simulator and its fault harness, and still gave three wrong answers. Its tests had no values
with equal checksums, and never put the masters on backups while owners had disks.

## In the simulator

`--disks` is a flag of its own, and draws no random number without it. So the other seeds replay exactly, which is a test in itself: the tier's first commit changed their
count of events, by two changes to owners without a disk that nobody had meant.

The simulated drive does the least that `Drive` promises. It reads the pool as late as it may, a sync covers no write that ends after the call, and a power loss keeps any part of the rest.
It also checks the core's side: no page is written while another operation has it.
