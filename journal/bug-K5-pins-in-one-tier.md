# Bug K5: pins that lay in one tier only (partly open)

**How it showed.** A review of the known issues.

**The cause.** A save that pins a value on disks has it loaded, but that copy could stay a mere cache until `PinKeeper`'s lap came by, up to a minute later.

**The fix.** A save's load counts as a use, and the record that tells of the pin makes a cached copy a saved one. It costs nothing. Test: `AValueThatIsPinnedOnTheDiskIsInMemoryAtOnce`.

**What remains.** A large value that finds no stretch between the pins on a disk is written only at a stop, so a power cut loses it. To move those pins as a stop does would expose them instead. A safe move needs a second row for one value, which the table and the index do not allow. Test: `test_a_large_pin_is_written_among_scattered_pins`.
