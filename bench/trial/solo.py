#!/usr/bin/env python3
"""A short worst day, restarted from a saved lab whose orbiter already holds the backlog.

    quick.py prepare CPUS
    quick.py run CPUS NAME [rate=N] [track=MOST] [kill=0] [drain=0] [misses=0] [-JVM_FLAG ...]

With eight processors, the leader is moved to the last one and takes no lookups, so that its two
can carry the load. The survivors still get a third each before the kill, and half after it.
"""
import json, os, re, shutil, socket, struct, subprocess, sys, tempfile, time
from argparse import Namespace
from contextlib import ExitStack, suppress
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import lab as labs, load as loads, network
from harness.machine import BENCH, CACHE, Layout, Server, await_true, format_cpus, note, parse_cpus
from harness.threads import ThreadMeter
from harness.workload import Workload

HOME, SAVED = CACHE / "quick", CACHE / "quick.saved"
LIGHT = labs.BLACKOUT_S + labs.LIGHT_S
OPTIONS = Namespace(checkout=BENCH.parent, link_rate=2e6, link_seed=1, workers=0)
workload = Workload(1.0, 41)
cpus = parse_cpus(sys.argv[2])


def scenario(options, workload, layout):
    text = labs.SCENARIO.format(
        seed=1, on_demand_zone=labs.ON_DEMAND_ZONE, workers="",
        earth_zones=labs.listed([workload.earth, workload.on_demand()]),
        tharsis_zones=labs.listed([workload.tharsis]),
        earth_cpus=labs.listed([cpus], format_cpus),
        tharsis_cpus=labs.listed(layout.nodes, format_cpus),
    ).replace("nodes = 3", "nodes = 1", 1)
    clean = {"loss": 0, "burst": 1, "delay": 0.01}
    early = labs.BLACKOUT_S - 3600
    text += labs.CONTACT.format(near="earth", far="orbiter", start=early, end=early + 600, rate=1e8, **clean)
    return text + labs.CONTACT.format(near="orbiter", far="tharsis", start=LIGHT, end=LIGHT + 9000, rate=2e6, **clean)


def prepare():
    shutil.rmtree(HOME, ignore_errors=True), shutil.rmtree(SAVED, ignore_errors=True)
    HOME.mkdir()
    layout = Layout.of(cpus, 2, 0)
    layout.rest = cpus
    with labs.Lab(OPTIONS, workload, layout, HOME, scenario) as lab:
        note("posting")
        lab.post(workload.edits)
        lab.skip_to(labs.BLACKOUT_S - 3601)
        time.sleep(3)
        labs.Traffic(lab, 4).await_idle()
        note(f"sent {lab.link_bytes()}")
    subprocess.run(["cp", "-a", HOME, SAVED], check=True)


def generator():
    built = CACHE / f"trial-load-{(BENCH / 'trial/load.patch').stat().st_size}"
    if not built.exists():
        with tempfile.TemporaryDirectory() as draft:
            script = f"cp {BENCH}/load/* . && patch -sp1 <{BENCH}/trial/load.patch && cc -O2 -D_GNU_SOURCE -pthread *.c -lm -o {built}"
            subprocess.run(script, shell=True, cwd=draft, check=True)
    return built


def set_clock(seconds):
    with open(HOME / "lab/lab.shared/clock", "r+b") as file:
        _, start, generation = struct.unpack("<qqq", file.read(24))
        file.seek(24 + (generation + 1 & 1) * 24)
        file.write(struct.pack("<qqd", time.time_ns() // 1000, start * 1000 + int(seconds * 1e6), 1))
        file.flush(), file.seek(16), file.write(struct.pack("<q", generation + 1))


def pin(pid, where):
    for thread in os.listdir(f"/proc/{pid}/task"):
        with suppress(OSError):
            os.sched_setaffinity(int(thread), where)


def steal(where):
    rows = {line.split()[0]: line.split() for line in open("/proc/stat")}
    return sum(int(rows[f"cpu{cpu}"][8]) for cpu in where)


def run(name, words):
    flags = [word for word in words if word.startswith("-")]
    given = dict(word.split("=", 1) for word in words if not word.startswith("-"))
    knob = lambda key, usual: float(given.get(key, usual))
    rate, cores, before, after = knob("rate", 250e3), int(knob("cores", 2)), knob("before", 8), knob("after", 16)
    out = CACHE / "traces" / name
    shutil.rmtree(out, ignore_errors=True), out.mkdir(parents=True)
    os.sched_setaffinity(0, cpus)
    folder = HOME / "lab"
    ends = json.loads((SAVED / "lab/endpoints.json").read_text())
    nodes = [node for node in ends["nodes"] if node["island"] == "tharsis"]
    shutil.rmtree(HOME, ignore_errors=True), folder.mkdir(parents=True)
    for part in (SAVED / "lab").iterdir():
        if not part.name.startswith("earth"):
            subprocess.run(["cp", "-a", part, folder], check=True)
    vouch = [BENCH.parent / "bin/interisland", "vouch"]
    for each in [subprocess.Popen([*vouch, folder / n["name"] / "node.toml"], stdout=subprocess.DEVNULL) for n in nodes]:
        each.wait()
    set_clock(LIGHT - 300)
    roomy = len(cpus) >= 3 * cores + 4
    threads = int(knob("threads", min(12, len(cpus) - 3 * cores - 1) if roomy else 4))
    places = [cpus[n * cores : (n + 1) * cores] for n in range(3)]
    started, stack = [], ExitStack()
    spare = cpus[3 * cores + threads :] or cpus[-1:]
    far_ends = [[spare[(n * cores + queue) % len(spare)] for queue in range(cores)] for n in range(3)]
    wiring = Namespace(veth=knob("veth", 0), xdp=knob("xdp", 0))
    if len(cpus) < 32:
        places, far_ends = [cpus[cores:], cpus[cores:], cpus[:cores]], [cpus[cores:]] * 3
    wires = stack.enter_context(network.of(wiring, Layout(places, [], far_ends, [])))
    for n, node in enumerate(nodes):
        if settings := wires.settings(n, node["dns"].partition(":")[2]):
            network.configure(folder / node["name"] / "node.toml", settings)
            node["dns"] = settings["dns"]

    def start(part, command, where, more=()):
        env = os.environ | {"INTERISLAND_JAVA_OPTIONS": " ".join(more)}
        env["INTERISLAND_TRIAL"] = "on" if knob("all", 0) and more else "off"
        if knob("huge", 0) and more:
            env["GLIBC_TUNABLES"] = "glibc.malloc.hugetlb=1"
            env["INTERISLAND_JAVA_OPTIONS"] += " -XX:+UseTransparentHugePages"
        log = open(out / f"{part}.log", "w")
        words = ["taskset", "-c", format_cpus(where), BENCH.parent / "bin/interisland", command, folder / part / f"{command}.toml"]
        started.append(subprocess.Popen(words, env=env, stdout=log, stderr=log, stdin=subprocess.DEVNULL, start_new_session=True))
        return started[-1].pid

    def status(node):
        with suppress(Exception):
            return labs.call(node["http"] + "/v1/status", seconds=2)
        return {}

    try:
        # Four processors: one follower has two and all the lookups, and everything else shares the rest.
        big = len(cpus) >= 32
        own, rest = cpus[:cores], cpus[8:14] if big else cpus[cores:]
        senders = cpus[16:] if big else rest
        start("emulator", "emulator", rest), start("orbiter", "node", rest)
        servers = []
        for node, where in zip(nodes, (rest, rest, own)):
            part = node["name"]
            if where is own:
                await_true("a leader", lambda: "leader" in [status(n).get("role") for n in nodes[:2]], 60)
            more = [f"-Dtrial.quick={str(where is own).lower()}", f"-Xlog:safepoint,gc:file={out}/{part}.gc:timenanos"]
            mine = flags if where is own else ["-XX:ActiveProcessorCount=2", f"-Dtrial.nopin={str(not big).lower()}"]
            servers.append(Server(part, node["dns"], start(part, "node", where, more + mine), arrivals=wires.arrivals(len(servers))))
        me = servers[2]
        loads.program = generator
        os.environ["LOAD_TRACE"] = str(out / "load.txt")
        asked = loads.workload_options(workload, False) | {"miss_share": knob("misses", 0.015)}
        with wires.load(senders, **asked, target=[me.dns], rate=rate, threads=len(senders), spin=big, attempts=3, miss_sources=workload.hosts) as load:
            tell = lambda text: (load.process.stdin.write(f"{text}\n".encode()), load.process.stdin.flush())
            await_true("answers", lambda: all(s.serial() for s in servers), 60)
            if knob("warm", 1):
                await_true("the warm-up", lambda: "warmed up" in (out / f"{me.name}.log").read_text(), 60)
            victim = [status(node).get("role") for node in nodes].index("leader")
            load.start()
            for second, share in ((0, 0.3), (2, 0.6), (3, 0.8), (5, 1)) if knob("ramp", 1) else ():
                load.sleep_until(second), tell(f"r{rate * share}")
            if knob("kill", 0):
                servers[victim].kill()
            elif victim != 2:
                servers[1 - victim].kill()
            load.sleep_until(before)
            if knob("drain", 1):
                set_clock(LIGHT - 0.2)
            load.sleep_until(before + knob("kill_after", 2))
            killed_at, meter, serial = load.elapsed(), ThreadMeter([me]), me.serial()
            if knob("track", 0):
                tell(f"t{knob('track', 0)}")
            if "perf" in given:
                started.append(subprocess.Popen(["taskset", "-c", format_cpus(rest), "perf", "record", "-q", *given["perf"].split(), "-F", "1999", "-k", "mono", "-o", out / "perf.data", "-p", str(me.pid), "--", "sleep", str(after - 1)]))
            load.sleep_until(killed_at + after)
            figures = meter.figures()
            serial = max(me.serial() for _ in range(3)) - serial
            peak, role = me.peak_mib(), status(nodes[2]).get("role")
            tally = load.stop(int(killed_at))
            jcmd = lambda *what: subprocess.run([Path(os.readlink(f"/proc/{me.pid}/exe")).with_name("jcmd"), str(me.pid), *what], capture_output=True, text=True).stdout
            if "perf" in given:
                jcmd("Compiler.perfmap")
            if "jcmd" in given:
                (out / "jcmd.txt").write_text(jcmd(*given["jcmd"].split()))
                shutil.copy(f"/proc/{me.pid}/smaps", out / "smaps")
            seen = tally.figures(None)
    finally:
        for process in started:
            process.kill(), process.wait()
        stack.close()
    judged = tally.seconds[int(killed_at + 1 + knob("skip", 0)) :]
    timed, misses, seconds = loads.Latencies(judged), loads.Latencies(judged, None, 1), len(judged)
    zero = (load.started + killed_at) * 1e9
    stops = sorted(int(t) / 1e6 for at, t in re.findall(r"\[(\d+)ns\] Safepoint .*Total: (\d+)", (out / f"{me.name}.gc").read_text()) if zero < int(at) < zero + after * 1e9) or [0]
    print(
        f"{name} {' '.join(words)}\n  rate {timed.sent / seconds / 1e3:.0f}k late {100 * timed.late / timed.sent:.2f}%"
        f" (misses {100 * misses.late / timed.sent:.2f}) p50 {timed.quantile_ms(.5)} p99 {timed.quantile_ms(.99)} retries {100 * seen['retries'] / seen['lookups']:.1f}% refusals {seen['refusals']} behind {100 * seen['generator_lapses'] / seen['lookups']:.2f}%"
        f" wrong {seen['wrong_answers']}/{seen['older_serials']} edits {serial * 3e3 / (workload.last_serial - 1) / after:.0f}k/s MiB {peak} {role} cpu {figures['survivor_cpu']}\n  "
        + " ".join(f"{key[:10].strip()} {value}" for key, value in figures["thread_cpu"].items() if value >= .5)
        + f" | dns user {figures['thread_user_cpu'].get('dns')} | pauses {len(stops)} median {stops[len(stops) // 2]:.1f} max {stops[-1]:.0f} all {sum(stops):.0f} ms", flush=True)


prepare() if sys.argv[1] == "prepare" else run(sys.argv[3], sys.argv[4:])
