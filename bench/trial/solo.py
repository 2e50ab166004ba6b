#!/usr/bin/env python3
"""A follower of each of two labs takes half of a load, both at once on the same two cores.

A variant is NAME=CHECKOUT[,JVM OPTION...]. It needs seven processors.
"""

import os
import sys
import time
from argparse import Namespace
from contextlib import ExitStack
from dataclasses import replace
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))

from harness import command, lab, network  # noqa: E402
from harness.load import ATTEMPTS, workload_options  # noqa: E402
from harness.machine import Layout, note  # noqa: E402
from harness.threads import ThreadMeter  # noqa: E402
from harness.workload import Workload  # noqa: E402


def scenario(options, workload, layout):
    layout = replace(layout, origin=layout.origin[:1])
    return lab.worst_day(options, workload, layout).replace("nodes = 3", "nodes = 1", 1)


def run():
    parser = command.parser(__doc__)
    command.add_lab_options(parser)
    network.add_options(parser)
    parser.add_argument("variants", nargs="+")
    parser.add_argument("--pairs", nargs="+", metavar="NAME/NAME")
    parser.add_argument("--rounds", type=int, default=5)
    parser.add_argument("--seconds", type=int, default=6)
    options = parser.parse_args()
    workload = Workload(options.scale, options.seed, options.data)
    cpus = options.cpus
    layout = Layout([cpus[:2], cpus[2:4], cpus[2:4]], cpus[4:], [cpus[2:]], cpus)
    asked = workload_options(workload, options.uniform)
    del asked["edits"]
    with ExitStack() as stack:
        servers = {}
        for variant in options.variants:
            name, rest = variant.split("=", 1)
            checkout, *flags = rest.split(",")
            os.environ["INTERISLAND_JAVA_OPTIONS"] = " ".join(flags)
            mine = Namespace(**vars(options) | {"checkout": Path(checkout)})
            home = stack.enter_context(command.folder(options))
            up = stack.enter_context(lab.Lab(mine, workload, layout, home, scenario))
            if up.with_role("leader") == up.servers()[0]:
                up.servers()[0].kill()
                time.sleep(3)
                up.restart(up.servers()[0])
                time.sleep(6)
            next(s for s in up.servers()[1:] if s != up.with_role("leader")).kill()
            up.servers("earth")[0].kill()
            servers[name] = up.servers()[0]
            note(f"{name} is up: {servers[name]}")

        for turn, pair in enumerate(options.pairs * options.rounds):
            both = [servers[name] for name in pair.split("/")]
            warm = 20 if turn < len(options.pairs) else 4
            with network.Network().load(
                layout.load,
                **asked | {"seed": turn},
                target=[each.dns for each in both],
                rate=options.rate,
                threads=len(layout.load),
                spin=True,
                attempts=ATTEMPTS,
                miss_sources=workload.hosts,
            ) as load:
                load.start()
                load.sleep_until(warm)
                meters = [ThreadMeter([each]) for each in both]
                load.sleep_until(warm + options.seconds - 0.2)
                seen = [meter.figures() for meter in meters]
                figures = load.stop(warm).figures()
            assert not figures["wrong_answers"] and not figures["older_serials"]
            print(
                pair,
                "dns", [each["thread_cpu"]["dns"] for each in seen],
                "java", [each["thread_user_cpu"]["dns"] for each in seen],
                "C2", [each["thread_cpu"].get("C2 CompilerThre") for each in seen],
                "all", [each["survivor_cpu"] for each in seen],
                figures["worst_window_late_percent"], figures["generator_kept_up"],
                flush=True,
            )  # fmt: skip
    return True


if __name__ == "__main__":
    command.main(run)
