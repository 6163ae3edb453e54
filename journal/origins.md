# Telling one founding from another

**The problem.** A script formatted the masters anew while one master of the last fleet still ran,
with the same credentials. Its logs were the better ones, so the new masters took them, for the six
shards that it had ([control-plane](control-plane.md)). One fleet then had the state of two.

**Options.**

- *The fleet's id, which owners check.* The root's first leader draws it, so masters that were just
  formatted have none, and would take the survivor's. That is the very case. Not built.
- *An id that the operator gives to `--format`.* A script would give the same one again. Not built.
- *Each founder draws a lot when it is formatted.* Built, in `master/daemon/origin`.

A master's **origin** is the founders' lots, as far as it knows them, and a checksum of their names
and the settings. It is the first frame on a link between masters, and is on disk before any other
frame is read. Two origins fit unless they have different lots for one founder. A first start needs
all the founders, so from then on each knows every lot. An empty disk has no origin, and takes the
first that it meets.

So a survivor is refused, and its name is logged. So is a master that was formatted to "repair" it,
and a founder that was given other settings than the rest, which nothing had checked before.
