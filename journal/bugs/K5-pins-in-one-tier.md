# Bug K5: pins that lay in one tier only

**How it showed.** A review of the known issues.

**The cause.** A save that pins a value on disks has it loaded, but that copy could stay a mere cache until `PinKeeper`'s lap came by, up to a minute later.

**The fix.** A save's load counts as a use, and the record that tells of the pin makes a cached copy a saved one. It costs nothing. Test: `AValueThatIsPinnedOnTheDiskIsInMemoryAtOnce`.

**The second half.** A large pin that found no stretch between the pins on a disk was written only at a stop, so a power cut lost it. To move those pins as a stop does would expose them instead.

So a pin that is in the way is written to a second row, outside the stretch. The first is *superseded*: nothing finds it, but it stays in the index until a sync has covered the second. A crash may leave the second row without its pages, so of two rows for one value an heir takes the older. If the write fails, the first row counts again. No file's format changes. Other writes wait for that sync, which is asked for at once.

Tests: `test_a_large_pin_is_written_among_scattered_pins`, and `ALargeValueOnAFullDisk.*`, which catch `move-pins-on-disk` and `keep-moved-rows`.
