# Bug 583: a refused `up` deletes credentials

**Found by** a check of the fixes. In a renamed folder, `m0` was moved away, as the first refusal advises. The next
`poolkv up` deleted `credentials/`, and then refused for `o0.disk`.

**Cause.** [545's check](545-up-in-a-moved-folder.md) in `clear_out` covers only masters' folders.

**Fix.** `up` plans the new cluster first, and asks of all its paths whether anything but a leftover is in the way. Only
then does it delete the leftovers. 545's own check has gone. It costs nothing.

**Test.** `test_an_up_that_is_refused_for_an_owners_disk_changes_nothing`.
