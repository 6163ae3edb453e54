# Seeds that fail

None is known. The last were those of [bug 860](bug-860-the-oracle-misses-a-vacancy.md).
