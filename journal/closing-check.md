# The closing check of release 0.2

## The question for separate machines

Do direct restores, the new masters and kept pools keep every promise on separate machines, through power loss, cuts and an upgrade from 4dea12d?

One machine cannot answer that. Its processes share one clock, so a loan or a lease that wrongly compared two hosts' times would work. Its kernel closes the connections of whatever is killed, and its links
neither queue nor take time. All earlier runs on separate machines are from before these features.

Sixteen machines of two cores are the fewest that will do: five masters, so that two may fail; ten owners, so that most restores are remote and three zones have several each; and one that only watches.
