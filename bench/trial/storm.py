#!/usr/bin/env python3
"""One follower behind a veth pair takes several rates in turn. Shows where its queries are lost."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))

from harness import command, lab, network  # noqa: E402
from harness.load import workload_options  # noqa: E402
from harness.machine import Layout  # noqa: E402
from harness.threads import ThreadMeter  # noqa: E402
from harness.workload import Workload  # noqa: E402
from solo import scenario  # noqa: E402


def counts(wires):
    with wires.as_client():
        lines = Path("/proc/thread-self/net/dev").read_text().splitlines()
    words = next(line for line in lines if "c0x" in line).partition(":")[2].split()
    return {"in": int(words[9]), "ring": int(words[11]), "out": int(words[1])}


def run():
    parser = command.parser(__doc__)
    command.add_lab_options(parser)
    network.add_options(parser)
    parser.add_argument("rates", nargs="+", type=int)
    parser.add_argument("--seconds", type=int, default=16)
    options = parser.parse_args()
    workload = Workload(options.scale, options.seed, options.data)
    own, cpus = options.cpus[: options.cores], options.cpus[options.cores :]
    layout = Layout([own, cpus[:1], cpus[:1]], cpus[2:], [cpus[1:2]] * 3, cpus)
    asked = workload_options(workload, options.uniform)
    del asked["edits"]
    with (
        network.of(options, layout) as wires,
        command.folder(options) as home,
        lab.Lab(options, workload, layout, home, scenario, wires) as up,
    ):
        server = up.servers()[0]
        next(s for s in up.servers()[1:] if s != up.with_role("leader")).kill()
        up.servers("earth")[0].kill()
        time.sleep(8)
        for rate in options.rates:
            pace = {"rate": rate * 1000, "threads": len(layout.load), "attempts": 4}
            with wires.load(
                layout.load, **asked, **pace, target=[server.dns], spin=True, miss_sources=30000
            ) as load:
                load.start()
                for second in range(4, options.seconds + 1, 4):
                    before, meter = counts(wires), ThreadMeter([server])
                    load.sleep_until(second - 0.1)
                    cpu, after = meter.figures(), counts(wires)
                    print(
                        {key: round((after[key] - before[key]) / 4000) for key in after},
                        f"CPU {cpu['survivor_cpu']} java {cpu['thread_user_cpu'].get('dns')}",
                        {kind[:8]: round(n) for kind, n in cpu["thread_cpu"].items() if n > 1},
                    )
                seen = load.stop().figures()
            assert not seen["wrong_answers"] and not seen["older_serials"]
            print(rate, seen["generator_kept_up"], seen["p50_ms"], seen["late_seconds"], flush=True)
    return True


if __name__ == "__main__":
    command.main(run)
