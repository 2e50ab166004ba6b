"""The steps of bench/ten-times-day."""

import time
from argparse import Namespace
from pathlib import Path

from harness import come_back, ten_times, tickets
from harness.come_back import BETWEEN_S, WARM_UP_S, Trial
from harness.day import LATE
from harness.lab import BLACKOUT_S, Lab
from harness.load import Figures
from harness.machine import Server, await_true, note
from harness.workload import Workload

AWAY_S = 15
PATIENCE_S = 3600


def drain(trial: Trial, down: Server) -> Figures:
    """Opens the contact, strikes two gateways in turn, and waits for the last serial."""
    lab, workload = trial.lab, trial.workload
    leader, bystander = lab.with_role("leader"), lab.with_role("follower")
    written, began = come_back.written_bytes(bystander), time.monotonic()
    lab.skip_to(BLACKOUT_S)
    await_true("the drain", lambda: leader.serial() > workload.first_serial, PATIENCE_S)
    time.sleep(BETWEEN_S)
    leader.kill()
    time.sleep(AWAY_S)
    figures: Figures = {"return_s": trial.first_answer(leader)}
    time.sleep(BETWEEN_S)
    serial = max(server.serial() for server in lab.servers())
    written = come_back.written_bytes(bystander) - written
    figures["empty_disk_in_the_drain"] = serial < workload.last_serial
    figures["empty_disk_s"] = trial.away(1, emptied=True)
    alive = [server for server in lab.servers() if server != down]
    for server in alive:
        await_true("the last serial", lambda: server.serial() == workload.last_serial, PATIENCE_S)
    return figures | {
        "drain_s": round(time.monotonic() - began),
        "any_answer_s": trial.any_answer_s,
        "written_per_edit": round(written / trial.edits_up_to(serial)),
        "peak_mib": [server.peak_mib() for server in alive],
    }


def run(options: Namespace, workload: Workload, home: Path) -> Figures:
    layout, given = ten_times.layout(options), home / "tickets.txt"
    layout.rest = layout.load  # Earth keeps off the gateways' cores.
    with Lab(options, workload, layout, home, ten_times.scenario) as lab:
        trial = Trial(options, workload, layout, lab)
        note("posting the backlog at Earth")
        lab.post(workload.edits)
        down = lab.with_role("follower")
        down.kill()
        with trial.lookups(tickets=given) as load:
            load.start()
            load.sleep_until(WARM_UP_S)
            figures = drain(trial, down)
            tally = load.stop(WARM_UP_S)
        (home / "timeline.tsv").write_text(tally.timeline())
        figures |= tally.figures(lab.servers().index(down)) | {"rate": options.rate}
        alive = [server for server in lab.servers() if server != down]
        figures["copy_zones_s"] = trial.copy_zones(alive[0])
        for server in alive:
            await_true("the tickets", lambda: not lab.status(server)["tickets_open"], PATIENCE_S)
        count, bad = tickets.check(
            given, workload, list(map(lab.url, alive)), ten_times.INBOX_READERS
        )
    faults = {
        "a wrong answer": figures["wrong_answers"],
        "an older serial": figures["older_serials"],
        LATE: not figures["on_time"],
        "no miss got a ticket": not count,
        "a lost or wrong ticket": bad,
    }
    found = [fault for fault, happened in faults.items() if happened]
    return figures | {"tickets": count, "faults": found, "passed": not found}
