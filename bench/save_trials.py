"""save_trials.py RUN... where RUN is CASE[@LOAD][:knob=value,...][:flags]"""
import json, os, subprocess, sys, time
sys.path.insert(0, os.path.dirname(__file__))
import main_job as m
root = os.path.dirname(os.path.dirname(os.path.abspath(__file__)))
T = f"/dev/shm/save-trace-{os.getpid()}"
def q(v, p): return sorted(v)[int(len(v) * p)] if v else 0
import threading, math
cpu = {}
def sample():
    last = None
    while True:
        time.sleep(0.1 - time.clock_gettime(time.CLOCK_BOOTTIME) % 0.1 + 1e-4)
        f = list(map(int, open("/proc/stat").readline().split()[1:]))
        now = (int(time.clock_gettime(time.CLOCK_BOOTTIME) * 10), f[0] + f[1] + f[2] + f[5] + f[6], f[7])
        if last and now[0] == last[0] + 1: cpu[last[0]] = (now[1] - last[1], now[2] - last[2])
        last = now
threading.Thread(target=sample, daemon=True).start()
def bits(s):
    M = 2**64 - 1
    x = s * 0x9E3779B97F4A7C15 & M
    x = (x ^ x >> 30) * 0xBF58476D1CE4E5B9 & M
    x = (x ^ x >> 27) * 0x94D049BB133111EB & M
    b = [x >> 40 + i & 1 for i in range(7)]
    return b
def fit(name, save):
    import numpy as np
    path = f"/tmp/save-trials-{name}.json"
    runs = (json.load(open(path)) if os.path.exists(path) else []) + [save]
    json.dump(runs, open(path, "w"))
    for what in "CG", "C", "G", "big", "cpu":
        X, Y = [], []
        if what == "CG": continue
        for n, run in enumerate(runs):
            cores = {int(k): v for k, v in run["cpu"].items()}
            src = run["C" if what == "C" else "G"]
            def base(s): return [*bits(s), *(int(i == n) for i in range(len(runs))), math.log1p(cores[s][1] / 10), math.log1p(cores[s][1] / 10) ** 2]
            if what == "cpu":
                for s in range(run["C"][0][0] // 100000 + 2, run["C"][-1][0] // 100000 - 1):
                    if s in cores:
                        X.append(base(s) + [math.log(1 + sum(r[1] for r in run[k] if r[0] // 100000 == s)) for k in "CG"]); Y.append(math.log(max(cores[s][0], 1)))
                continue
            for r in src:
                s = r[0] // 100000
                if s in cores and 15000 < r[0] % 100000 < 90000 and r[1] > (8192 if what == "big" else 0):
                    X.append(base(s) + [math.log(r[1]), math.log(r[1]) ** 2]); Y.append(math.log(r[-1]))
        c = np.linalg.lstsq(np.array(X), np.array(Y), rcond=None)[0]
        print(f"  {what} {len(Y)}:", " ".join(f"{k}{100 * math.expm1(v):+.1f}" for k, v in zip("flush reply probes window pace unhurried credit".split(), c)))
for run in sys.argv[1:]:
    case, knobs, more = (run + "::").split(":")[:3]
    name, _, load = case.partition("@")
    name = {"c": "chat", "v": "conversations-fast", "a": "agents-fast"}[name]
    trace, flags = m.REPLAYS[name]
    cmd = [f"{root}/{os.environ.get('B', 'build')}/bin/poolkv-bench", *m.REPLAY.split(), *flags.split()]
    cmd[-1] = load or cmd[-1]
    traces = os.environ.get("TRACES", ".")
    cmd += ["--trace", f"{traces}/{trace}"] if trace else []
    env = dict(k.split("=") for k in knobs.split(",") if k)
    cmd += ["--store", env.get("store", "poolkv-copies"), *more.split()]
    for k in list(os.environ):
        if k.startswith("PK_"): del os.environ[k]
    os.environ.update({f"PK_{k}": v for k, v in env.items()}, PK_trace=T)
    open(T, "w").close()
    t = time.time()
    try: r = m.report_of(cmd)
    except m.BrokeOff as e: print(run, e); continue
    rows = {k: [] for k in "CPHRAG"}
    lines = open(T).read().splitlines(); os.unlink(T)
    for l in lines[len(lines) // 4:]:
        rows[l[0]].append(list(map(int, l.split()[1:])))
    save = {"C": sorted(rows["C"]), "G": rows["G"], "cpu": dict(cpu)}
    rows["C"] = sorted((r[1:] for r in rows["C"]), key=lambda x: x[-1])
    mid = rows["C"][int(len(rows["C"]) * .4):int(len(rows["C"]) * .6)]
    text = "mid " + " ".join(str(sum(c) // len(c)) for c in zip(*mid))
    for k in "APHR":
        text += f" {k}{len(rows[k]) if k == 'R' else ''} " + " ".join(f"{q(c, .5)}/{q(c, .9)}" for c in zip(*rows[k]))
    cores = " ".join(f"{k[:2]}{v:.2f}" for k, v in r.get("cores", {}).items() if isinstance(v, float))
    print(run, m.describe_replay(r), cores, f"{time.time() - t:.0f}s\n ", text, flush=True)
    if "sliced" in env: fit(name, save)
