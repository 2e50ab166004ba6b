#!/usr/bin/env python3
"""Worst days in turn, with each second's CPU and a profile of a survivor.

A day is SYSTEM,THOUSANDS[,WORD...]. A word is xdp, veth, perf, or a JVM option. The labs are prepared
side by side.
"""

import os
import re
import subprocess
import sys
import threading
import time
from argparse import Namespace
from collections import Counter, defaultdict
from contextlib import nullcontext
from dataclasses import replace
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))

from harness import command, contests, drain, lab, network, rota  # noqa: E402
from harness.machine import CACHE, Layout  # noqa: E402
from harness.threads import ThreadMeter, kind_of  # noqa: E402

watch, one_day = drain.watch, contests.one_day
current = Namespace(solo=False)


def profile(server, seconds, extra):
    cpus = os.sched_getaffinity(server.pid)
    data = CACHE / f"perf-{server.pid}.data"
    words = ["perf", "record", "-q", "-F", "1499", "-C", ",".join(map(str, cpus)), "-o", data]
    subprocess.run([*words, "sleep", str(seconds)])
    time.sleep(1)
    jcmd = Path(f"/proc/{server.pid}/exe").resolve().with_name("jcmd")
    subprocess.run([jcmd, str(server.pid), "Compiler.perfmap"], capture_output=True)
    extra["data"] = data


def summed(data, seconds):
    words = ["perf", "script", "-i", data, "-F", "comm,ip,sym"]
    kinds = defaultdict(Counter)
    for line in subprocess.run(words, capture_output=True, text=True).stdout.splitlines():
        if found := re.match(r"\s*(.*?)\s+[0-9a-f]{8,} (.*)", line):
            symbol = re.sub(r"^.*?(\w+[$\w]*\.[\w$<>]+)\(.*", r"\1", found[2])
            kinds[kind_of(found[1])][symbol[:34]] += 100 / 1499 / seconds
    return "\n".join(
        f"{kind} {each.total():.0f}: "
        + ", ".join(f"{name} {share:.1f}" for name, share in each.most_common(45) if share > 0.3)
        for kind, each in sorted(kinds.items(), key=lambda pair: -pair[1].total())[:8]
    )


def watched(load, servers, *more, **named):
    if current.solo:
        drain.ThreadMeter = lambda some: ThreadMeter(some[:1])
    lines, extra, done = {}, {}, threading.Event()

    def sample():
        while not done.is_set():
            second = round(load.elapsed())
            alive = [each for each in servers if Path(f"/proc/{each.pid}/task").exists()]
            alive = [each for each in alive if each.forks or len(each.threads()) > 4]
            meter = drain.ThreadMeter(alive)
            if second == 40 and "perf" in current.words:
                threading.Thread(target=profile, args=(alive[0], 15, extra)).start()
            load.sleep_until(second + 1)
            cpu = meter.figures()["thread_cpu"]
            lines[second] = " ".join(f"{k[:5]}{v:.0f}" for k, v in cpu.items() if v >= 5)

    threading.Thread(target=sample, daemon=True).start()
    seen = watch(load, servers, *more, **named)
    done.set()
    rows = [row.split("\t") for row in seen.tally.timeline().splitlines()[1:]]
    late = {int(row[0]): 100 * int(row[2]) // max(1, int(row[1])) for row in rows}
    shown = sorted(sorted((at for at in late if at >= 15), key=lambda at: -late[at])[:4])
    text = "late " + " ".join(f"{at}:{late[at]}" for at in late if late[at])
    text += "".join(f"\n s{at} {late[at]}% {lines.get(at)}" for at in shown if late[at])
    if "data" in extra:
        text += "\n" + summed(extra["data"], 15)
    seen.figures["trial"] = text
    return seen


def day(system, options, *more):
    current.words = options.words
    os.environ["INTERISLAND_JAVA_OPTIONS"] = " ".join(w for w in options.words if w[0] == "-")
    return one_day(system, options, *more)


def solo(cpus):
    """The first gateway takes all of the load, and is never the one that is killed."""
    layout = Layout([cpus[:2], cpus[2:4], cpus[2:4]], cpus[5:], [cpus[4:5]] * 3, cpus[2:4])
    Layout.of = lambda *_: layout
    rota._Turn.preparing = lambda *_: replace(layout, origin=[cpus], rest=cpus)
    scenario, with_role = lab.worst_day, lab.Lab.with_role
    lab.Lab.__init__.__defaults__ = (
        lambda *words: scenario(*words).replace("nodes = 3", "nodes = 1", 1),
        network.Network(),
    )
    network.Network.targets = lambda _, servers, urls: nullcontext([servers[0].dns])

    def victim(self, role, island="tharsis"):
        found = with_role(self, role, island)
        return self.servers()[2] if found == self.servers()[0] else found

    lab.Lab.with_role = victim
    current.solo = True


def stolen():
    return int(Path("/proc/stat").read_text().split()[8]) / 100


def run():
    drain.watch, contests.one_day = watched, day
    parser = command.parser(__doc__)
    command.add_lab_options(parser)
    network.add_options(parser)
    parser.add_argument("days", nargs="+")
    parser.add_argument("--solo", action="store_true", help="load one gateway, on 7 processors")
    options = parser.parse_args()
    if options.solo:
        solo(options.cpus)
    entrants = []
    for text in options.days:
        system, _, *words = text.split(",")
        wires = {"words": words, "xdp": "xdp" in words, "veth": "veth" in words}
        entrants.append((system, Namespace(**vars(options) | wires)))
    rates = [int(text.split(",")[1]) * 1000 for text in options.days]
    with rota.prepared(entrants) as days:
        for waiting, rate in zip(days, rates):
            waiting.open(rate)
        for waiting in days:
            waiting.await_step()
        for text, waiting in zip(options.days, days):
            before = stolen()
            waiting.pipe.send(None)
            seen = dict(waiting.await_step())
            cpu, user = seen["thread_cpu"], seen["thread_user_cpu"]
            print(
                f"## {text} {seen['faults']} late {seen['worst_window_late_percent']}"
                f"{'*' * (not seen['generator_kept_up'])} up {seen['catch_up_s']}"
                f" ref {seen['refusals']} p50 {seen['p50_ms']} MiB {seen['peak_mib']}"
                f" steal {stolen() - before:.0f} CPU {seen['survivor_cpu']}"
                f" java {user.get('dns')} runs {seen['thread_runs'].get('dns')}:",
                ", ".join(f"{kind} {each}" for kind, each in cpu.items() if each >= 1),
            )
            print(seen["trial"], flush=True)
            waiting.close()
    return True


if __name__ == "__main__":
    command.main(run)
