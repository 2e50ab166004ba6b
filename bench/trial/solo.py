#!/usr/bin/env python3
"""One follower of each of several labs takes a steady load in turn, on the same two cores.

A variant is NAME=CHECKOUT[,JVM OPTION...]. It needs seven processors.
"""

import os
import sys
import time
from argparse import Namespace
from collections import defaultdict
from contextlib import ExitStack
from dataclasses import replace
from pathlib import Path
from statistics import median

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
    parser.add_argument("--rounds", type=int, default=5)
    parser.add_argument("--seconds", type=int, default=6)
    options = parser.parse_args()
    workload = Workload(options.scale, options.seed, options.data)
    cpus = options.cpus
    layout = Layout([cpus[:2], cpus[2:4], cpus[2:4]], cpus[4:], [cpus[2:]], cpus)
    asked = workload_options(workload, options.uniform)
    del asked["edits"]
    seen = defaultdict(lambda: defaultdict(list))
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

        def prepared(name):
            return network.Network().load(
                layout.load,
                **asked,
                target=[servers[name].dns],
                rate=options.rate,
                threads=len(layout.load),
                spin=True,
                attempts=ATTEMPTS,
                miss_sources=workload.hosts,
            )

        for turn, name in enumerate([*servers] * (options.rounds + 1)):
            warm = 15 if turn < len(servers) else 2
            asked["seed"] = turn
            with prepared(name) as load:
                load.start()
                load.sleep_until(warm)
                meter = ThreadMeter([servers[name]])
                load.sleep_until(warm + options.seconds - 0.2)
                cpu = meter.figures()
                figures = load.stop(warm).figures()
            assert not figures["wrong_answers"] and not figures["older_serials"]
            row = {"all": cpu["survivor_cpu"], "dns": cpu["thread_cpu"]["dns"]}
            row |= {"java": cpu["thread_user_cpu"]["dns"], "runs": cpu["thread_runs"]["dns"]}
            row |= {"p50": figures["p50_ms"], "late": figures["worst_window_late_percent"]}
            print(name, row, figures["generator_kept_up"], cpu["thread_cpu"], flush=True)
            for key, value in row.items():
                seen[name][key] += [value] * (turn >= len(servers))
    for name, row in seen.items():
        print(name, {key: round(median(values), 1) for key, values in row.items()}, row["dns"])
    return True


if __name__ == "__main__":
    command.main(run)
