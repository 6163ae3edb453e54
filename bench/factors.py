"""What each factor of base/trial.h gains, by least squares: factors.py FACTORS COMMAND..."""
import math, os, struct, subprocess as S, sys, tempfile
factors = sys.argv[1]
with tempfile.NamedTemporaryFile(dir="/dev/shm") as f:
    f.truncate(256 << 20)
    S.run(sys.argv[2:], env=os.environ | {"T_MARKS": f.name, "T_DRAW": factors})
    pages = struct.unpack("Q", f.read(4096)[:8])[0]
    marks = f.read(4096 * pages)
def drawn(t):
    m = (1 << 64) - 1
    x = (t >> 25) * 0x9E3779B97F4A7C15 & m
    x = (x ^ x >> 30) * 0xBF58476D1CE4E5B9 & m
    x = (x ^ x >> 27) * 0x94D049BB133111EB & m
    return [x >> (32 + ord(c) - 97) & 1 for c in factors]
began, reads = {}, []
for t, tid, what, size, _ in struct.iter_unpack("qIIQQ", marks):
    if what == 66:
        began[tid] = t
    elif what == 69:
        reads.append(((t - began[tid]) / 1e3, size / (1 << 20), drawn(began[tid])))
def solve(rows):
    n = len(rows[0]) - 1
    a = [[sum(r[i] * r[j] for r in rows) + (1e-6 if i == j else 0) for j in range(n + 1)] for i in range(n)]
    for i in range(n):
        a[i] = [v / a[i][i] for v in a[i]]
        a = [r if k == i else [v - r[i] * w for v, w in zip(r, a[i])] for k, r in enumerate(a)]
    return [r[-1] for r in a]
# The square root weighs the slow ones more than a logarithm would.
for title, low, high in (("small", -1, 1), ("large", 4, 1e9)):
    some = [r for r in reads if low < r[1] <= high]
    if len(some) > 50:
        cap = sorted(r[0] for r in some)[len(some) * 99 // 100]
        rows = [[*bits, 1, mib**0.5, min(us, cap) ** 0.5] for us, mib, bits in some]
        fit, mean = solve(rows), sum(r[-1] for r in rows) / len(rows)
        spread = math.sqrt(sum((r[-1] - sum(a * b for a, b in zip(r, fit))) ** 2 for r in rows)) / len(rows)
        print(title, f"{mean**2:.0f}us +-{400 * spread / mean:.1f}%", *(f"{c}{200 * v / mean:+.0f}" for c, v in zip(factors, fit)))
