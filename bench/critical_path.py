"""What restores wait behind: critical_path.py DELAY SECONDS COMMAND...

It walks back from the end of each stage, along the wake-ups in the scheduler's trace.
"""
import bisect, collections as C, os, re, struct, subprocess as S, sys, tempfile, time
tmp = tempfile.TemporaryDirectory(dir="/dev/shm")
marks, data = tmp.name + "/marks", tmp.name + "/perf"
with open(marks, "wb") as f:
    f.truncate(256 << 20)
pages = lambda: struct.unpack("Q", open(marks, "rb").read(8))[0]
run = S.Popen(sys.argv[3:], env=os.environ | {"T_MARKS": marks})
while not pages() and run.poll() is None:
    time.sleep(0.1)
time.sleep(float(sys.argv[1]))
cpus = ",".join(map(str, os.sched_getaffinity(0)))
S.run(f"perf record -q -k mono -m 16M -C {cpus} -o {data} -e sched:sched_switch -e sched:sched_waking {'-e cpu-clock/period=100000/' if 'SYMS' in os.environ else ''} sleep {sys.argv[2]}".split())
run.wait()
name, ev, cur = {}, C.defaultdict(list), {}
short = lambda c: c.replace("poolkv-", "")[:3]
SW = re.compile(r"\[(\d+)\]\s+([\d.]+): prev_comm=(.*) prev_pid=(\d+).*prev_state=(\S+) ==> next_comm=(.*) next_pid=(\d+)")
WK = re.compile(r"\[(\d+)\]\s+([\d.]+): comm=.* pid=(\d+)")
first = None
busy, since = C.Counter(), {}
for line in S.Popen(f"perf script -i {data} -F cpu,time,trace".split(), stdout=S.PIPE, stderr=S.DEVNULL, text=True).stdout:
    if m := SW.search(line):
        t, prev, nxt = float(m[2]) * 1e6, int(m[4]), int(m[7])
        first = first or t
        cur[m[1]] = nxt
        busy[m[1]] += t - since.get(m[1], t) if prev else 0
        since[m[1]] = t
        name[prev], name[nxt] = short(m[3]), short(m[6])
        ev[prev].append((t, "pre" if m[5][0] == "R" else "out", nxt))
        ev[nxt].append((t, "in", prev))
    elif m := WK.search(line):
        ev[int(m[3])].append((float(m[2]) * 1e6, "wake", cur.get(m[1], 0)))
last = t
print("cores", "".join(str(int(9.99 * v / (last - first))) for _, v in sorted(busy.items())))
samples, symbols = C.defaultdict(list), C.defaultdict(C.Counter)
if "SYMS" in os.environ:
    for line in S.Popen(f"perf script -i {data} -F trace: -F sw:tid,time,ip,sym".split(), stdout=S.PIPE, stderr=S.DEVNULL, text=True).stdout:
        if m := re.match(r"\s*(\d+)\s+([\d.]+):\s+(\w+) (.*)", line):
            samples[int(m[1])].append((float(m[2]) * 1e6, "k:" * m[3].startswith("ffff") + re.sub(r"poolkv::(\w+::)?|std::|absl::\w+::\w+::", "", m[4])[:int(os.environ.get("WIDE", 20))]))
def walk(tid, t, t0, out):
    behind = 0
    i = bisect.bisect(ev[tid], (t, "z")) - 1
    for _ in range(2000):
        if t <= t0 or i < 0:
            return
        at, kind, other = ev[tid][i]
        me = name.get(tid, "?")
        label = me if kind == "in" else me + "-zz" if kind == "out" else f"{me}{'!' if kind == 'pre' else '<'}{name.get(other if kind == 'pre' else behind)}"
        out[label.replace("<swa", "^")[:4]] += t - max(at, t0)
        if kind == "in" and samples:
            mine = samples[tid]
            for _, symbol in mine[bisect.bisect(mine, (max(at, t0),)) : bisect.bisect(mine, (t,))]:
                symbols[me, stage == "E"][symbol] += 1
        t, i = at, i - 1
        if kind == "in":
            behind = other
        if kind == "wake" and other and ev[tid][i][1] == "out":
            tid = other
            i = bisect.bisect(ev[tid], (t, "")) - 1
by_tid, by_key = C.defaultdict(list), {}
for t, tid, what, a, b in struct.iter_unpack("qIIQQ", open(marks, "rb").read(4096 * (pages() + 1))[4096:]):
    if first < t / 1e3 < last:
        if chr(what) in "OK":
            by_key[chr(what), a] = min(by_key.get((chr(what), a), (1e99,)), (t / 1e3, tid))
        else:
            by_tid[tid].append((t / 1e3, chr(what), a, b))
print(*(f"{k}{v}" for k, v in C.Counter(m[1] for some in by_tid.values() for m in some).items()))
reads = []
for tid, some in by_tid.items():
    points = None
    for t, what, a, b in some:
        if what == "B":
            points, asks = {"B": (t, tid)}, 0
        elif points:
            asks += what == "S"
            if what == "S" and asks == 1:
                points |= {"S": (t, tid)} | {k: by_key[k, a] for k in "OK" if (k, a) in by_key}
            else:
                points.setdefault("A" if what == "S" else what, (t, tid))
            if what == "E":
                reads.append((t - points["B"][0], a, b, asks, points))
reads.sort(key=lambda r: r[0])
n = len(reads)
print("again", sum(r[3] > 1 for r in reads))
top = int(os.environ.get("TOP", 5))
groups = [("mid", reads[n * 3 // 10 : n * 7 // 10]), ("tail", reads[n * 97 // 100 : n * 997 // 1000])]
if os.environ.get("BY_SIZE"):
    sized = {size: [r for r in reads if r[1] == size] for size in sorted({r[1] for r in reads})}
    groups = [("size", some[: len(some) * 3 // 4 + 1]) for some in sized.values()]
if os.environ.get("LARGE"):
    groups[1] = ("large", [r for r in reads if r[1] > 6 << 20])
for title, some in groups:
    k = len(some)
    print(title, k, "us %.0f MiB %.1f keys %.0f asks %.2f" % tuple(sum(r[i] for r in some) / k / d for i, d in enumerate((1, 1 << 20, 1, 1))))
    stages = C.defaultdict(C.Counter)
    for *_, points in some:
        order = sorted(points.items(), key=lambda p: p[1])
        for (_, (t0, _)), (stage, (t, tid)) in zip(order, order[1:]):
            walk(tid, t, t0, stages[stage])
    for stage in "SOKWAE":
        if total := stages[stage].total():
            print(stage, f"{total / k:.0f}:", *(f"{l} {v / k:.0f}" for l, v in stages[stage].most_common(top * (2 if stage in "EK" else 1)) if v > total / 40))
for who in ("own", "ben") if samples else ():
    some = symbols[who, False]
    print(who, some.total(), "kernel", sum(v for s, v in some.items() if s[:2] == "k:"), *(f"{s} {v}" for s, v in some.most_common(int(os.environ["SYMS"]) // (1 + 2 * (who == "ben")))))
