import collections, sys
steps = collections.defaultdict(list)
lines = open(sys.argv[1]).read().splitlines()
for line in lines[len(lines) // 4 :]:
    steps[line.split()[0]].append(int(line.split()[1]) / 1e3)
print("; ".join(f"{k} n{len(v)} {sum(v) / len(v):.1f} {sorted(v)[len(v) // 2]:.1f}/{sorted(v)[len(v) * 99 // 100]:.0f}" for k, v in sorted(steps.items())))
open(sys.argv[1], "w")
