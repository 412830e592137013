"""Times small jobs under each value of STENCIL_RULE."""
import json, os, subprocess, sys, time, statistics as st
sys.path.insert(0, "bench/mpi")
import compare as c, stencil

k = stencil.build(c.HERE / "kernels.c", flags=c.FLAGS)
rules = sys.argv[1:]
subprocess.run(["mpicc", *c.FLAGS, c.HERE / "rival.c", "-o", "rival"], check=True)
rival, cpus = c.Path("rival").absolute(), os.sched_getaffinity(0)


def row(name, act, some=rules):
    print(name, end=": ")
    for os.environ["STENCIL_RULE"] in some:
        try:
            print(act(), end=" ", flush=True)
        except BaseException as error:
            print(repr(error)[:40], end=" ")
    print()


def case(name, scale=0.3, shape="1x8"):
    it = c.compare(shape, c.CASES[name], scale, k, rival)
    return f"{it['stencil_us']:.0f}/{it['mpi_us']:.0f}"


def traced(elsewhere=False, **options):
    with c.cluster("1x8") as (f, ctl), stencil.Job("j", cluster=f, **options) as job:
        run, _ = c.advection(job, k, c.CASES["0.1ms"])
        for pid in ctl if elsewhere else ():
            subprocess.run(["taskset", "-apc", "16-23", str(pid)], capture_output=True)
        run(1200); job.wait()
        t, u = time.time(), sum(map(c.cpu_seconds, ctl)); run(4000); job.wait()
        t, u = time.time() - t, sum(map(c.cpu_seconds, ctl)) - u
        run(7000)
        c.command("trace", "j", "--cluster", f, "--seconds", 0.3, "-o", f + "/t.json")
        job.wait()
        spans = json.load(open(f + "/t.json"))
        spans = spans["traceEvents"] if isinstance(spans, dict) else spans
        spans, last, moved = sorted((s for s in spans if s["ph"] == "X"), key=lambda s: s["ts"]), {}, 0
        for s in spans:
            moved += last.get(s["args"]["partition"], s["tid"]) != s["tid"]
            last[s["args"]["partition"]] = s["tid"]
        starts = [s["ts"] for s in spans if s["args"]["partition"] == 0]
        step = st.median(b - a for a, b in zip(starts, starts[1:]))
        return f"{t / 4e-3:.0f},c{u / t:.2f},mv{100 * moved // len(spans)},task{st.median(s['dur'] for s in spans):.0f},med{step:.0f}"


def bench(words, label, at):
    lines = c.command("bench", *words.split()).splitlines()
    return next(it for it in lines if it.strip().startswith(label)).split()[at]


c.CASES["two"] = c.Case("advection", 22, 16_000, tiles=(4, 4))
c.CASES["odd"] = c.Case("advection", 22, 16_000, tiles=(3, 4))
ends = [*dict.fromkeys([rules[0], rules[-1]])]
os.sched_setaffinity(0, range(8))
row("0.1ms", lambda: case("0.1ms"))
row("trace", traced)
if os.environ.get("QUICK"):
    sys.exit()
row("away", lambda: traced(True), ends)
for name in "0.4ms", "solver", "two", "odd":
    row(name, lambda: case(name))
row("4x2", lambda: case("0.1ms", shape="4x2"), ends)
row("solver-read", lambda: case("solver-read"), ends)
os.sched_setaffinity(0, cpus)
row("read", lambda: bench("ocean --grid 4x3 --task-us 10 --machines 3 --cores 2 --controllers 3 --steps 400 --read --lag 1 --work-lost-max none --check", "a step", 2), ends)
wide = [it for it in rules if it in "037"]
row("ring5", lambda: bench("ring --grid 30x20 --steps 300 --machines 1 --cores 30 --work-lost-max none --check --task-us 5", "tasks a", 3), wide)
row("ocean", lambda: bench("ocean --grid 10x10 --steps 400 --seed 77 --task-us 150 --machines 3 --cores 8", "efficiency", 1), wide)
