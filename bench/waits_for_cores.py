"""Who waits for a core, and behind whom. Reads `perf script -F cpu,time,event,trace`."""
import collections as C, re, sys
cur, ready = {}, {}
waits, behind, idle = C.defaultdict(list), C.defaultdict(C.Counter), []
busy = C.Counter()
short = lambda c: c.replace("poolkv-", "")[:6]
for line in sys.stdin:
    if m := re.match(r"\s*\[(\d+)\]\s+([\d.]+):.*prev_comm=(.*) prev_pid=(\d+).*prev_state=(\S+) ==> next_comm=(.*) next_pid=(\d+)", line):
        cpu, t = int(m[1]), float(m[2])
        cur[cpu] = short(m[6])
        if m[5][0] == "R" and m[4] != "0":
            ready[m[4]] = (t, "pre")
        if m[7] in ready:
            since, who = ready.pop(m[7])
            waits[cur[cpu]].append(t - since)
            behind[cur[cpu]][who] += t - since
            busy[cur[cpu]] += who != "swappe"
    elif m := re.match(r"\s*\[(\d+)\]\s+([\d.]+):.* pid=(\d+).*target_cpu=(\d+)", line):
        who = cur.get(int(m[4]), "?")
        ready[m[3]] = (float(m[2]), who + ("*" if int(m[1]) == int(m[4]) and who != "swappe" else ""))
        if who != "swappe":
            idle.append(sum(c == "swappe" for c in cur.values()))
print("idle then", sum(idle) // max(len(idle), 1))
for c in ("bench", "copy", "owner", "links", "large-", "small-", "saves-", "master"):
    if w := sorted(waits[c]):
        print(c, len(w), f"busy{busy[c] / len(w):.0%}", *(f"{w[int(len(w) * q)] * 1e6:.0f}" for q in (.5, .9, .99)), *(f"{k}:{v * 1e3:.0f}" for k, v in behind[c].most_common(8)))
