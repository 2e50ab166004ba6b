"""One worst day of Interisland, from `lab up` to the last ticket."""

import time
from argparse import Namespace
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

from harness import costs, drain, network, tickets
from harness.lab import BLACKOUT_S, LIGHT_S, Lab, Traffic
from harness.load import ATTEMPTS, Figures, Load, threads_for, workload_options
from harness.machine import Layout, Server, await_true, note
from harness.phases import Timeline
from harness.workload import Workload

IDLE_BEFORE_SKIP_S = 4

# A longer backlog pauses for up to so long, while only spare repair leaves.
UNBROKEN_BYTES = 20_000_000
REPAIR_PAUSE_S = 15
STALLED_AFTER_S = 20
SKIP_TAKES_S = 5
MAX_CROSSINGS = 12

# Bursts of traffic and their receipts arrive at about these seconds past each multiple of the light
# time. A sender takes a receipt that is 30 s late for lost, so a skip must not jump over them.
ARRIVALS_S = range(-20, 141, 20)
LATE = "p99 over 50 ms"
UNDRAINED = "the backlog did not drain"


class Turn:
    """Where a day waits if it shares the machine with others. This one has the machine alone."""

    def preparing(self, layout: Layout) -> Layout:
        """Where the lab starts."""
        return layout

    def await_contact(self, lab: Lab, layout: Layout, rate: int) -> int:
        """Called once the backlog is posted. Gives the day's rate."""
        return rate

    def await_load(self) -> None:
        """Called just before the load starts."""


def run(
    options: Namespace, workload: Workload, rate: int, home: Path, turn: Turn = Turn()
) -> Figures:
    threads = options.threads or threads_for(rate)
    layout = Layout.of(options.cpus, options.cores, threads)
    ticket_log = home / "tickets.txt"
    note("starting the lab")
    with (
        network.of(options, layout) as wires,
        Lab(options, workload, turn.preparing(layout), home, network=wires) as lab,
        ExitStack() as stack,
    ):
        timeline = Timeline(lab)
        if options.phases:
            stack.enter_context(timeline.recording())
        note("posting the backlog at Earth")
        timeline.mark("posting")
        began = time.monotonic()
        lab.post(workload.edits)
        post_s = round(time.monotonic() - began, 1)
        rate = turn.await_contact(lab, layout, rate)
        figures = {"rate": rate, "post_s": post_s}
        servers = lab.servers()
        with wires.load(
            layout.load,
            **workload_options(workload, options.uniform),
            target=stack.enter_context(wires.targets(servers, list(map(lab.url, servers)))),
            rate=rate,
            threads=threads,
            spin=layout.may_spin(threads),
            attempts=1 if options.no_retry else ATTEMPTS,
            edns=options.edns,
            miss_sources=workload.hosts,
            tickets=ticket_log,
        ) as load:
            _send_backlog(lab, options.loss > 0)
            timeline.mark("contact", lab.second_zero + BLACKOUT_S)
            timeline.mark("sent")
            turn.await_load()
            seen = _receive_backlog(lab, load, workload, options.kill)
        timeline.mark("light", lab.second_zero + BLACKOUT_S + LIGHT_S)
        timeline.mark("current", timeline.marks["light"] + (seen.catch_up_s or 0))
        (home / "timeline.tsv").write_text(seen.tally.timeline())
        note(f"the load saw {seen.figures}")
        alive = [server for server in servers if server != seen.killed]
        figures |= seen.figures | {"needed_round_trip": seen.catch_up_s is None}
        figures |= costs.of(figures)
        faults = {
            "a wrong answer": figures["wrong_answers"],
            "an older serial": figures["older_serials"],
            "no stale mark in the blackout": not seen.tally.count("stale", slice(drain.WARM_UP_S)),
            LATE: not figures["on_time"]
            and (not options.no_retry or isinstance(wires, network.Floating)),
        }
        if options.load_only:
            return judged(figures, faults | {UNDRAINED: not figures["catch_up_s"]})
        if seen.catch_up_s is None:
            if skip_until(lab, lambda: all(s.serial() == workload.last_serial for s in alive)):
                figures["catch_up_s"] = round(lab.now() - BLACKOUT_S - LIGHT_S, 1)
        figures["link_bytes"] = lab.link_bytes()
        timeline.mark("restart")
        figures["rejoin_s"] = _rejoin(lab, seen.killed, workload) if figures["catch_up_s"] else None
        timeline.mark("back")
        if options.phases:
            figures["phases"] = timeline.figures(workload, figures["killed"])

        note("waiting for the tickets' replies")
        skip_until(lab, lambda: all(lab.status(each)["tickets_open"] == 0 for each in alive))
        answering = lab.servers() if figures["catch_up_s"] else alive
        note("reading every host's inbox")
        wires.stand_for_hosts()
        count, bad = tickets.check(ticket_log, workload, list(map(lab.url, answering)))
        for fault in bad[:10]:
            note(fault)
        figures |= {"tickets": count, "tickets_bad": len(bad)}
        zones = lab.status(alive[0])["zones"]
        faults |= {
            "a lost or wrong ticket": bad,
            "no miss got a ticket": not count,
            UNDRAINED: not figures["catch_up_s"],
            "still stale after the drain": any(zone["stale"] for zone in zones),
        }
    return judged(figures, faults)


def judged(figures: Figures, faults: dict[str, object]) -> Figures:
    found = [fault for fault, happened in faults.items() if happened]
    return figures | {"faults": found, "passed": not found}


def _send_backlog(lab: Lab, lossy: bool) -> None:
    """Opens the contact, and waits at speed 1 until Earth has sent all that it is going to."""
    lab.skip_to(BLACKOUT_S - 3)
    note("the contact opens")
    time.sleep(max(0, BLACKOUT_S + 1 - lab.now()))
    Traffic(lab, IDLE_BEFORE_SKIP_S).await_idle()
    # A skip ends the spare repair that follows a backlog, and a lossy link needs that.
    if lossy or lab.link_bytes()["earth>orbiter"] > UNBROKEN_BYTES:
        Traffic(lab, REPAIR_PAUSE_S).await_idle()
    note(f"Earth has sent {lab.link_bytes()['earth>orbiter']:,} bytes")


def _receive_backlog(lab: Lab, load: Load, workload: Workload, kill: str) -> drain.Drain:
    first_light = BLACKOUT_S + LIGHT_S
    lab.skip_to(first_light - drain.FIRST_LIGHT_S - 1)
    note(f"the load starts, {first_light - lab.now():.0f} s before first light")
    load.start()
    downlink = Traffic(lab, STALLED_AFTER_S, "orbiter>tharsis")
    return drain.watch(
        load,
        lab.servers(),
        workload,
        lab.second_zero + first_light,
        victim=lambda: None if kill == "none" else lab.with_role(kill),
        stalled=downlink.is_idle,
        client_side=lab.network.client_side(),
    )


def _rejoin(lab: Lab, killed: Server | None, workload: Workload) -> float | None:
    if not killed:
        return None
    before = lab.returns(killed)
    server = lab.restart(killed)
    await_true(f"{server.name}'s own view", lambda: lab.returns(server) > before, 600)
    await_true(f"{server.name} to rejoin", lambda: server.serial() == workload.last_serial, 600)
    return round(server.age_seconds(), 1)


def skip_until(lab: Lab, done: Callable[[], bool]) -> bool:
    """Skips on whenever all links are idle. What falls due in a skip arrives late, never early."""
    for _ in range(MAX_CROSSINGS):
        Traffic(lab, IDLE_BEFORE_SKIP_S / 2).await_idle()
        if done():
            return True
        crossings = (lab.now() - BLACKOUT_S - ARRIVALS_S[0]) // LIGHT_S + 1
        for second in ARRIVALS_S:
            moment = BLACKOUT_S + crossings * LIGHT_S + second
            if moment > lab.now() + SKIP_TAKES_S:
                lab.skip_to(moment)
        note(f"skipped to {lab.now() - BLACKOUT_S:.0f} s after the contact's opening")
    return False
