# Bug 683: an owner with a bad disk stayed if it had missed another's closing

**Found by** a check of the second fix of bug 352, which caused it. The owner was paused while the other holder
stopped, or restarted afterwards. Its own stop then did not end. Nothing was lost.

**Cause.** It counts only on copies that it has had read back. `ReadBacks` read nothing for a holder that did not
answer, and what `ClosedDisks` knew ended with its process.

**Fix.** The closing owner reads all that it shares with such a holder. Its last heartbeat names the owners for whose
whole pools it has read, and the root passes that to any later run of theirs.

That word does not cover a value that repair brings later, as when a third owner passes a pin on. The receiver leaves
those out, and tells the root, so that its heir does not go by the word at all. A crash before that commit forgets this.

**Tests.** `test_an_owner_with_a_bad_disk_goes_after_the_others`; `AllIsReadBackForAHolderThatIsAway` and
`NoReadBackCoversWhatRepairBringsLater`, which catch `read-back-for-absent` and `note-late-repairs`.

**Cost.** Fields in format 12. While another holder is away, a stop reads their share of the disk, for up to its
`drain_timeout`. As promise O5 demands, an owner with a bad disk still stays for a value whose other copy nobody has
read: if that time ran out, if repair brought the value later, or if its disk went bad at a restart after the closing.

**Why that is a limit, and no bug.** Take two runs that differ only in whether a closed disk, which nobody has read, has rotted. The owner with the bad disk
cannot tell them apart, and in one of them its copy is the last, so O5 demands the stay. To spare it that, every stop would have to read all that it shares,
in case another disk goes bad later: at 1 GB/s, an hour for 4 TB, where a stop now takes seconds. That is a trade, and we keep the quick stops.
`test_it_stays_for_a_closed_disk_that_nobody_has_read` shows that it says why it stays, and goes once the other holder is started.
