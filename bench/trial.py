#!/usr/bin/env python3
"""trial.py CASE LOAD "VAR=1 BIN" ...: replays that run side by side, with each kind of thread's time."""
import collections, json, os, subprocess, sys, tempfile, time
from pathlib import Path

T = os.environ.get("TRACES", ".")
SMALL = "--block-size 256KiB --pool 512MiB"
case, load = sys.argv[1], float(sys.argv[2])
flags = {
    "conv": f"{SMALL} --requests {max(2000, int(28 * load))} --trace {T}/conversation_trace.jsonl",
    "agents": f"{SMALL} --requests {max(700, int(28.3 * load))} --trace {T}/agent_trace.jsonl",
    "chat": "--workload chat " + ("--pool 1GiB --duration 9" if load > 4 else "--pool 512MiB --duration 18"),
}[case]


def times(root):
    used, pids = collections.Counter(), [str(root)]
    for pid in pids:
        try:
            for task in Path("/proc", pid, "task").iterdir():
                name = (task / "comm").read_text().strip()
                if task.name == pid:
                    pids += (task / "children").read_text().split()
                    if name == "poolkv-bench":
                        break
                run, _, slices = (task / "schedstat").read_text().split()
                used[name, 0] += int(run) / 1e6
                used[name, 1] += int(slices) / 1e3
        except OSError:
            pass
    return used


runs = []
for variant in sys.argv[3:]:
    *env, bin = variant.split()
    out = tempfile.NamedTemporaryFile()
    store = "memcached" if "MC=1" in env else "poolkv-copies"
    command = f"{bin}/poolkv-bench replay --owners 8 --workers 24 {flags} --load {load} --store {store} --json {out.name} {os.environ.get('F', '')}"
    runs.append((variant, out, subprocess.Popen(["env", *env, *command.split()], stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)))
marks = []
for line in runs[0][2].stderr:
    if "timing" in line and (not marks or (len(marks) == 1 and "################" in line)):
        marks.append([(time.time(), times(run.pid)) for _, _, run in runs])
for i, (variant, out, run) in enumerate(runs):
    error = run.communicate()[1]
    try:
        r = json.load(out)
    except ValueError:
        print(variant, "broke", error[-200:])
        continue
    (t0, a), (t1, b) = marks[0][i], marks[-1][i]
    c = r["cores"]
    threads = " ".join(f"{s}{(b[n, 0] - a[n, 0]) / (t1 - t0):.0f}/{(b[n, 1] - a[n, 1]) / (t1 - t0):.1f}" for s, n in (("sv", "saves-repair"), ("mn", "poolkv-owner"), ("lg", "log"), ("mv", "mover")) if b[n, 0] > 20)
    w = lambda x: f"{x['p50'] / 1e3:.1f}/{x['p99'] / 1e3:.1f}"
    bad = "".join(f" {k}={r[k]:.2g}" for k in ("wrong_answers", "failed_requests", "refused_put_share") if r[k])
    print(f"{variant.replace('=1 ', ' ')}: r{w(r['restore_us'])} s{w(r['save_us'])} h{r['byte_hit_ratio'] / r['ideal_lru_byte_hit_ratio']:.3f} g{r['verified_gb_per_core_second']:.3f} w{c['workers']:.2f} o{c['owners']:.2f} m{c['masters']:.2f} {threads} st{r['stolen_seconds']:.0f}{bad}")
