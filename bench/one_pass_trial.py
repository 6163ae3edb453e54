"""Runs each trial of journal/one-pass.md once: `copies`, `python`, or a case of main_job.py."""
import json, os, statistics, subprocess, sys, time
TRIALS = {"old": "passes compare each recheck", "+pass": "each recheck", "+runs": "passes compare recheck",
          "-check": "passes compare each", "all": "", "alias": "alias", "pwrite": "pwrite"}
case = sys.argv[1]
if case == "python":
    from contextlib import closing
    from harness import Cluster
    with closing(Cluster(owners=2, pool_mib=256)) as cluster:
        store = cluster.connect(0)
        def p50(work, rounds=60):
            times = []
            for _ in range(rounds):
                began = time.perf_counter(); work(); times.append(time.perf_counter() - began)
            return round(statistics.median(times) * 1e6)
        def slot(in_place):
            with store.reserve("k", len(value), in_place=in_place) as s:
                s.buffer[:] = value
                s.commit()
        def tool(*words):
            subprocess.run(["build/bin/poolkv", *words, "--socket", cluster.owners[0].socket], check=True, stdout=subprocess.DEVNULL)
        for size in (4096, 1 << 20, 32 << 20):
            value, into = os.urandom(size), bytearray(size)
            open("build/value", "wb").write(value)
            print(p50(lambda: store.put("k", value), 30), p50(lambda: slot(False), 30), p50(lambda: slot(True), 30),
                  p50(lambda: store.get_many_into(["k"], [into])), p50(lambda: tool("put", "k", "build/value"), 7),
                  p50(lambda: tool("get", "k"), 7), end=" | ")
            assert into == value
    sys.exit()
if case == "copies":
    del TRIALS["-check"]
    TRIALS |= {"avx2": "avx2", "none": "passes"}
for name, words in TRIALS.items():
    def run(*command):
        ran = subprocess.run(command, env=os.environ | {"POOLKV_TRIAL": words, "PYTHONPATH": "tests"}, capture_output=True, text=True)
        return ran.stdout or ran.stderr[-200:]
    if case == "copies":
        run("build/bin/poolkv-bench", "copies", "--rounds", "40", "--json", "build/copies.json")
        rows = json.load(open("build/copies.json"))["core_time_for_each_value"]
        os.remove("build/copies.json")
        more = ["checksum", "produce", "slot_whole", "in_place_whole", "in_place_commit"]
        for figure in ["put"] + ["get_into"] * (name in ("old", "all", "avx2")) + more * (name == "all"):
            print(name, figure, *(f"{row[figure + '_us']:.3g}" if row[figure + '_us'] < 99 else round(row[figure + '_us']) for row in rows))
        if name in ("old", "all"):
            print(name, "py", run(".venv/bin/python", __file__, "python"))
    else:
        print(name, run("bench/main_job.py", "--traces", sys.argv[2], "--stores", "poolkv-copies", case).splitlines()[-1][14:])
