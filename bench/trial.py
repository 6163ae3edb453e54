#!/usr/bin/env python3
"""trial.py TRACES 'SHARDS=6,ONE=1' ...: conversations-fast under each set of switches."""
import collections, glob, json, os, struct, subprocess, sys, tempfile, time

def threads(mark):
    out = collections.defaultdict(lambda: [0, 0, 0])
    for process in glob.glob("/proc/[0-9]*"):
        try:
            name = open(process + "/comm").read().strip()
            if name not in ("poolkv-master", "poolkv-owner") or not os.readlink(process + "/exe").startswith(mark):
                continue
            for task in glob.glob(process + "/task/*"):
                comm = open(task + "/comm").read().strip()
                if comm == name:
                    comm = "main" if task.split("/")[2] == task.split("/")[4] else "go"
                for i, n in enumerate(open(task + "/schedstat").read().split()):
                    out[name[7] + comm][i] += int(n)
        except OSError:
            pass
    return out

for case in sys.argv[2:]:
    knobs = dict(k.split("=") for k in case.split(",") if "=" in k)
    with tempfile.NamedTemporaryFile(dir="/dev/shm") as board, tempfile.NamedTemporaryFile() as report:
        board.truncate(64 * (1 + (1 << 18) + (1 << 16)))
        flags = os.environ.get("FLAGS", "--block-size 256KiB --pool 512MiB --workers 24 --requests 7000 --load 250 --trace " + sys.argv[1] + "/conversation_trace.jsonl")
        run = subprocess.Popen(f"build/bin/poolkv-bench replay --owners 8 --store poolkv-copies {flags} --json {report.name}".split(),
            env=os.environ | knobs | {"BOARD": board.name}, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        seen = [(time.time(), threads(os.getcwd())) for n, _ in enumerate(l for l in run.stdout if "timing," in l) if n in (0, 6)]
        run.wait()
        r = json.load(report)
        data = board.read()
    count = struct.unpack_from("q", data)[0]
    rows = [s[:6] for s in struct.iter_unpack("8q", data[64 * (1 + count // 4):64 * (1 + count)])]
    rows = [(s[0], min(s[1] or s[2], s[2]), *s[2:]) for s in rows]
    rows = sorted((s for s in rows if s[0] and list(s) == sorted(s)), key=lambda s: s[5] - s[0])
    def parts(low, high):
        some = rows[int(low * len(rows)):int(high * len(rows))]
        return "+".join(str(sum(s[i + 1] - s[i] for s in some) // max(1, len(some)) // 1000) for i in range(5))
    w = lambda f: f"{f['p50'] / 1e3:.2f}/{f['p99'] / 1e3:.1f}"
    (t0, a), (t1, b) = seen[0], seen[-1]
    use = " ".join(f"{k} " + "/".join(f"{(b[k][i] - a[k][i]) / (t1 - t0) / d:.0f}" for i, d in enumerate((1e7, 1e7, 100))) for k in ("mmain", "mlinks", "mlog", "mgo", "omain"))
    lookup = next(v["lookup"] for v in r.values() if isinstance(v, dict) and "lookup" in v)
    print(f"{case}: r {w(r['restore_us'])} l {w(lookup)} s {w(r['save_us'])} h {r['byte_hit_ratio'] / r['ideal_lru_byte_hit_ratio']:.3f}",
          " ".join(f"{k[0]}{v:.2f}" for k, v in r["cores"].items()), f"st {r['stolen_seconds']:.0f}\n {parts(.4, .6)} {parts(.98, .998)} {use}", flush=True)
