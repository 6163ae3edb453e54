"""restore_trials.py RUN... where RUN is CASE[@LOAD][:knob=value,...][:flags]"""
import collections, os, sys, time
sys.path.insert(0, os.path.dirname(__file__))
import main_job as m
T = f"/dev/shm/restore-trace-{os.getpid()}"
def mean(v): v = list(v); return sum(v) / max(len(v), 1)
def bit(t, i):
    M = 2**64 - 1
    x = t // 20000 * 0x9E3779B97F4A7C15 & M
    x = (x ^ x >> 30) * 0xBF58476D1CE4E5B9 & M
    x = (x ^ x >> 27) * 0x94D049BB133111EB & M
    return x >> 40 + i & 1
def fit(G, L, mask):
    import math
    on = [i for i in range(16) if mask >> i & 1]
    at = lambda r: min((l[1] for l in L[r[0]] if r[1] <= l[1] <= r[2]), default=19999)
    g = [[*r, at(r)] for r in G if r[4] - r[5] >= 16]; g = [r for r in g if r[6] % 20000 < 18500]
    near = collections.defaultdict(list)
    for r in g: near[r[1] // 250000].append(math.log((r[2] - r[1]) / r[4] ** .6))
    X = [[*(bit(r[6], i) for i in on), 1, math.log(r[4]), math.log(r[4]) ** 2, r[5] / r[4], mean(near[r[1] // 250000])] for r in g]
    X = [[*x, math.log(r[2] - r[1])] for x, r in zip(X, g)]; n = len(X[0]) - 1
    A = [[sum(x[i] * x[j] for x in X) + 1e-9 * (i == j) for j in range(n + 1)] for i in range(n)]
    for i in range(n):
        A[i] = [v / A[i][i] for v in A[i]]
        A = [a if k == i else [v - a[i] * w for v, w in zip(a, A[i])] for k, a in enumerate(A)]
    c = [a[n] for a in A]
    sd = mean((x[n] - sum(a * b for a, b in zip(x, c))) ** 2 for x in X) ** .5
    print(f" fit{len(g)} +-{200 * sd / len(g) ** .5:.1f}", *(f"{i}:{100 * math.expm1(v):+.0f}" for i, v in zip(on, c)))
def analyse(lines, env):
    R = collections.defaultdict(list)
    for l in lines: R[l[0]].append(list(map(int, l.split()[1:])))
    G = sorted(R["G"], key=lambda r: r[1]); G = G[len(G) // 4:]; t0, t1 = G[0][1], G[-1][2]
    L = collections.defaultdict(list)
    for r in R["L"]: L[r[0]].append(r)
    G.sort(key=lambda r: -r[3])
    rows = []
    for g in G[:len(G) // 40]:
        ls = [l for l in L[g[0]] if g[1] <= l[1] <= g[2] and l[4] <= g[2]]
        if not ls: continue
        z = max(ls, key=lambda l: l[4]); a = min(l[1] for l in ls)
        rows.append([g[3], g[4], len(ls), len({l[1] for l in ls}), max(l[5] for l in ls) / 256, g[3] - g[2] + g[1], a - g[1], z[1] - a, z[2] - z[1], z[3] - z[2], z[4] - z[3], z[5] / 256, z[6], z[7], z[8], z[9], g[2] - z[4], (g[1] - t0) / (t1 - t0)])
    print(" tail", *(f"{n}{mean(c):.{0 if mean(c) > 20 else 1}f}" for n, c in zip("us blk links loans max late look again start first flow b cpu flt slp pre end at".split(), zip(*rows))))
    l = [r for r in R["L"] if r[1] > t0]; S = [r for r in R["S"] if r[0] > t0]; P = [r for r in R["P"] if r[0] > t0]
    n = sum(r[5] for r in l) / 256; s = sum(r[5] for r in S) / 256
    print(f" rx/256K cpu{sum(r[6] for r in l) / n:.0f} flt{sum(r[7] for r in l) / n:.1f} bad{mean(r[10] != 1 for r in l):.1%} tx", *(f"{k}{sum(r[i] for r in S) / s:.1f}" for k, i in dict(ask=1, wr=2, seal=3, cpu=4, missK=6, flt=7).items()), f"full{mean(r[8] for r in S):.0%} nolink{sum(r[2] for r in P) / sum(r[1] for r in P):.1%} again{mean(r[3] for r in P):.1%} H", *(f"{k}:{v}" for k, v in sorted(collections.Counter(r[1] for r in R["H"] if r[0] > t0).items())))
    for on in (0, 1) if "sliced" in env else (None,):
        B = [r[1:] for r in R["B"] if r[0] > t0 and r[1] >= 128 and on in (None, bit(r[0], 5))]
        print(f" plan{len(B)}", *(f"{n}{mean(c):.1f}" for n, c in zip("blk max share links used named wary".split(), zip(*B))), end="")
    print()
    if "sliced" in env: fit(G, L, int(env["sliced"]))
for run in sys.argv[1:]:
    case, knobs, more = (run + "::").split(":")[:3]
    name, _, load = case.partition("@")
    trace, flags = m.REPLAYS[{"c": "chat", "v": "conversations-fast", "a": "agents-fast", "w": "agents-wide"}[name]]
    cmd = ["build/bin/poolkv-bench", *m.REPLAY.split(), *flags.split()]
    cmd[-1] = load or cmd[-1]
    cmd += ["--trace", f"{os.environ.get('TRACES', '.')}/{trace}"] if trace else []
    env = dict(k.split("=") for k in knobs.split(",") if k)
    cmd += ["--store", env.get("store", "poolkv-copies"), *more.split()]
    for k in list(os.environ):
        if k.startswith("PK_"): del os.environ[k]
    os.environ.update({f"PK_{k}": v for k, v in env.items()}, PK_trace=T)
    open(T, "w").close()
    t = time.time()
    try:
        r = m.report_of(cmd)
        print(run, m.describe_replay(r), f"{time.time() - t:.0f}s", *(f"{k[:2]}{v:.1f}" for k, v in r.get("cores", {}).items() if isinstance(v, float)))
        if "memcached" not in run: analyse(open(T).read().splitlines(), env)
    except Exception as e: print(run, repr(e))
    os.unlink(T); sys.stdout.flush()
