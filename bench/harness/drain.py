"""Watches any island's servers while a backlog arrives under load, and kills one of them."""

import time
from collections.abc import Callable
from dataclasses import dataclass

from harness.load import Figures, Load, Tally
from harness.machine import Server, note
from harness.threads import ThreadMeter
from harness.workload import Workload

WARM_UP_S = 15
FIRST_LIGHT_S = WARM_UP_S + 5
KILL_BY_S = 10
KILL_AT_SHARE = 1 / 3
TAIL_S = 12
LIMIT_S = 6000


@dataclass
class Drain:
    """What was seen. The catch-up time runs from first light, and is None if it never ended."""

    tally: Tally
    killed: Server | None
    catch_up_s: float | None
    figures: Figures


def watch(
    load: Load,
    servers: list[Server],
    workload: Workload,
    first_light: float,
    victim: Callable[[], Server | None],
    stalled: Callable[[], bool],
    release: Callable[[], None] = lambda: None,
    client_side: Server | None = None,
) -> Drain:
    """Runs a started load until the survivors are current, or the backlog has stopped coming.

    First light is on the monotonic clock. The victim dies once a third of the serials show, or
    ten seconds after first light, whichever is sooner.
    """
    load.sleep_until(WARM_UP_S)
    cpu_before = sum(server.cpu_seconds() for server in servers)
    replies = client_side and ThreadMeter([client_side])
    time.sleep(max(0, first_light - time.monotonic()))
    release()
    alive, killed, kill_due, cpu_of_dead = list(servers), None, True, 0.0
    first, last = workload.first_serial, workload.last_serial
    serials = {server.name: first for server in servers}
    peak, sampled, moved, catch_up = 0, 0.0, 0.0, None
    meter, metered_from = ThreadMeter(alive), first
    while catch_up is None and load.elapsed() < LIMIT_S:
        before = dict(serials)
        serials |= {server.name: max(serials[server.name], server.serial()) for server in alive}
        since = time.monotonic() - first_light
        moved = since if serials != before else moved
        progress = (max(serials.values()) - first) / max(1, last - first)
        if kill_due and (progress >= KILL_AT_SHARE or since >= KILL_BY_S):
            kill_due = False
            if killed := victim():
                peak, cpu_of_dead = max(peak, killed.peak_mib()), killed.cpu_seconds()
                killed.kill()
                alive.remove(killed)
                note(f"killed {killed.name} at {progress:.0%}, load second {load.elapsed():.1f}")
                meter, metered_from = ThreadMeter(alive), max(serials.values())
        if all(serials[server.name] == last for server in alive):
            catch_up = since
        elif since - sampled > 1:
            peak, sampled = max(peak, *(server.peak_mib() for server in alive)), since
            if stalled() and since - moved > TAIL_S:
                break
        time.sleep(0.05)
    threads, tail = meter.figures(), ThreadMeter(alive)
    metered_edits = workload.edit_count * (max(serials.values()) - metered_from) / (last - first)
    threads["edits_per_s"] = round(metered_edits / threads["metered_s"])
    note(f"{'current' if catch_up else 'stalled'} at load second {load.elapsed():.1f}: {serials}")
    load.sleep_until(int(load.elapsed()) + TAIL_S + 0.9)
    threads["tail_thread_cpu"] = tail.figures()["thread_cpu"]
    cpu = cpu_of_dead + sum(server.cpu_seconds() for server in alive) - cpu_before
    if replies:
        replies_percent = replies.figures()["survivor_cpu"]
    tally = load.stop(WARM_UP_S)
    figures = tally.figures(servers.index(killed) if killed else None)
    figures |= {
        "killed": killed.name if killed else None,
        "catch_up_s": catch_up and round(catch_up, 1),
        "peak_mib": max(peak, *(server.peak_mib() for server in alive)),
        "resident_mib": max(server.resident_mib() for server in alive),
        "cpu_us_per_lookup": round(cpu * 1e6 / figures["lookups"], 2),
    }
    if replies:
        per_s = figures["lookups"] / figures["seconds"]
        figures["client_arrival_us"] = round(replies_percent * 1e4 / per_s, 2)
    return Drain(tally, killed, catch_up, figures | threads)
