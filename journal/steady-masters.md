# Masters that stay steady under load

## On separate machines

**The question.** Five masters of 8 cores on separate machines moved about a hundred groups in five minutes, and no load on one machine has done the same.
Which rule moves them there, and do leases and leaders hold once a late renewal ends no epoch? Now that chains have tags, should all five lead?
That takes five machines for the masters, and twenty of 2 cores for 30 owners each.
