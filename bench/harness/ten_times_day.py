"""The steps of bench/ten-times-day."""

import time
from argparse import Namespace
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import day, ten_times, tickets
from harness.come_back import BETWEEN_S, WARM_UP_S, Trial
from harness.lab import BLACKOUT_S, LIGHT_S, UNTHROTTLED_BITS_PER_S, WINDOW_S, Lab
from harness.load import LATE_SHARE, Figures, Latencies, Load, Tally
from harness.machine import Layout, Server, await_true, note
from harness.threads import ThreadMeter
from harness.workload import Workload

FIRST_LIGHT_S = 30
AWAY_S = 15
PATIENCE_S = 3600
LISTED_SECONDS = 12

# Shares of the backlog.
KILL_AT = 0.3
EMPTY_AT = 0.6

ONE_WAY = """
[[contacts]]
from = "{}"
to = "{}"
delay_s = {}
start_s = {start}
end_s = {end}
bits_per_s = {rate:.0f}
"""


def scenario(options: Namespace, workload: Workload, layout: Layout) -> str:
    """The backlog arrives at once. As on the real day, nothing gets back to Earth in the drain."""
    rate = options.link_rate or UNTHROTTLED_BITS_PER_S
    return ten_times.islands(options, workload, layout) + "".join(
        ONE_WAY.format(*way, start=BLACKOUT_S, end=BLACKOUT_S + WINDOW_S, rate=rate)
        for way in (("earth", "tharsis", 1), ("tharsis", "earth", LIGHT_S))
    )


def drain(trial: Trial, down: Server, load: Load) -> Figures:
    """Strikes a gateway twice, and waits for the last serial."""
    lab, workload, moments = trial.lab, trial.workload, []

    def await_share(share: float, server: Server) -> None:
        serial = workload.first_serial + share * (workload.last_serial - workload.first_serial)
        await_true(f"{share:.0%} of the backlog", lambda: server.serial() >= serial, PATIENCE_S)
        moments.append(round(load.elapsed()))

    leader = lab.with_role("leader")
    meter = ThreadMeter([server for server in lab.servers() if server not in (down, leader)])
    await_share(KILL_AT, leader)
    leader.kill()
    time.sleep(AWAY_S)
    figures: Figures = {"return_s": trial.first_answer(leader)}
    time.sleep(BETWEEN_S)
    returned = next(server for server in lab.servers() if server.name == leader.name)
    await_share(EMPTY_AT, returned)
    figures["returned_peak_mib"] = returned.peak_mib()
    figures["empty_disk_in_the_drain"] = returned.serial() < workload.last_serial
    figures["empty_disk_s"] = trial.away(1, emptied=True, victim=returned)
    figures["killed_and_emptied_at_s"] = moments.copy()
    alive = [server for server in lab.servers() if server != down]
    for server in alive:
        await_share(1, server)
    used = meter.figures()
    return figures | {
        "drain_s": moments[-1] - FIRST_LIGHT_S,
        "any_answer_s": trial.any_answer_s,
        "steps_s": trial.steps_s,
        "written_per_edit": round(used["written_per_s"] * used["metered_s"] / workload.edit_count),
        "peak_mib": [server.peak_mib() for server in alive],
        "survivor_cpu": used["survivor_cpu"],
        "thread_cpu": used["thread_cpu"],
    }


def worst_seconds(tally: Tally) -> dict[int, int]:
    """The percentage that was late in each of the worst seconds."""
    seconds = {at: Latencies([second]) for at, second in enumerate(tally.seconds)}
    shares = {at: each.late / max(1, each.sent) for at, each in seconds.items() if at >= WARM_UP_S}
    worst = sorted(shares, key=lambda at: -shares[at])[:LISTED_SECONDS]
    return {at: round(100 * shares[at]) for at in sorted(worst) if shares[at] > LATE_SHARE}


def run(options: Namespace, workload: Workload, home: Path) -> Figures:
    layout, given = ten_times.layout(options), home / "tickets.txt"
    layout.rest = layout.load  # Earth keeps off the gateways' cores.
    note("founding the islands")
    with Lab(options, workload, layout, home, scenario) as lab, ThreadPoolExecutor() as pool:
        trial = Trial(options, workload, layout, lab)
        note("posting the backlog at Earth")
        posted = pool.submit(lab.post, workload.edits)
        down = lab.with_role("follower")
        down.kill()
        with trial.lookups(tickets=given) as load:
            posted.result()
            lab.skip_to(BLACKOUT_S - FIRST_LIGHT_S)
            note("the load starts")
            load.start()
            load.sleep_until(FIRST_LIGHT_S)
            figures = drain(trial, down, load)
            tally = load.stop(WARM_UP_S)
        (home / "timeline.tsv").write_text(tally.timeline())
        figures |= tally.figures(lab.servers().index(down))
        figures |= {"rate": options.rate, "late_percent_by_second": worst_seconds(tally)}
        alive = [server for server in lab.servers() if server != down]
        figures["copy_zones_s"] = trial.copy_zones(alive[0])
        note(f"the load saw {figures}")
        faults = {
            "a wrong answer": figures["wrong_answers"],
            "an older serial": figures["older_serials"],
            day.LATE: not figures["on_time"],
        }
        if not options.load_only:
            faults["tickets stayed open"] = not day.skip_until(
                lab, lambda: not any(lab.status(s)["tickets_open"] for s in alive)
            )
            note("reading every host's inbox")
            urls = list(map(lab.url, alive))
            count, bad = tickets.check(given, workload, urls, ten_times.INBOX_READERS)
            figures["tickets"] = count
            faults |= {"no miss got a ticket": not count, "a lost or wrong ticket": bad}
    return day.judged(figures, faults)
