# Bug K7: a long crash loop lost values

**How it showed.** A review of the known issues found it admitted in [the journal](../heirs.md).

**The cause.** The root lists the first run of a crash loop and the latest 255. A run in between counted as gone, with all that it had reclaimed.

**The fix, and its cost.** From format 12 on, a full list also stands for every fenced incarnation between its first two. A list without a bound would have grown in every roster, and the root does not know which runs a record names. So an unrelated owner that ended during such a loop is awaited too, until the loop ends. A claim still needs the value's own bytes.

**Test.** `HeirsTest.SoIsOneInTheMiddleOfALongerLoop`.
