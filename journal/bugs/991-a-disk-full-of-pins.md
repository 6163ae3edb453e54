# Bug 991: the simulator required a put where pins left no room

**Found by** `--disks --kept-pools --seed 7100089` at 55448518: "after healing, a put failed".

**The cause.** The fleet had two machines and R = 2, so no limit on pins applied. The only owner of one machine had a disk of eight pages, and pins took all eight. The refusal was right, and the scene was wrong.

**The fix.** The last scene still has every worker put once. While pins leave fewer than R machines with room on disk, those puts wait for the scene's deletes. With that change alone the seed passes.
