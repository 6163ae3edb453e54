# Seeds that have failed, and are not traced

There are none. The last two were [bug 735](bug-735-a-first-large-frame.md).
