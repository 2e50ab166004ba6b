"""P8's *never refused*: what an island did with the zones from which a link's outage cut it off.

A node that lacks a majority, or falls behind, turns lookups away whatever their zone. The clients
draw each zone at random, so a zone that fares worse than those not cut off is refused for its age.
"""

from collections import Counter, defaultdict
from math import exp, lgamma

from checker.answers import TICKS_PER_S, Seen
from checker.record import Record, island_of
from checker.timing import Fault
from checker.workload import ORIGINS, STALE_AFTER_S

# A difference between zones that chance brings less often than this is no chance.
CHANCE = 1e-9

# In the last seconds of a long outage its zones are surely stale. A sound node that was asked
# this often for one of them must have answered it.
LAST_S = 4
LONG_S = STALE_AFTER_S + LAST_S
MANY_LOOKUPS = 30

Tally = Counter[str]
"""Lookups by outcome: `answered`, `stale` or `denied`."""


def check(record: Record, seen: Seen, faults: list[Fault]) -> None:
    for outage in faults:
        if outage.kind == "link-outage":
            cut = outage.targets[0].partition("-")[2]
            tallies = _tally(seen, outage.start + STALE_AFTER_S, outage.end)
            _compare(seen, outage, cut, tallies)
            overlapping = [f for f in faults if f.start < outage.end and outage.start < f.recovered]
            if overlapping == [outage] and outage.end - outage.start >= LONG_S:
                _require_answers(record, seen, outage, cut, tallies)


def _is_cut_off(island: str, zone: str, cut: str) -> bool:
    return ORIGINS[zone] != island and cut in (island, ORIGINS[zone])


def _tally(seen: Seen, start: float, end: float) -> dict[tuple[str, str, str], Tally]:
    """By node, way and zone."""
    first, last = start * TICKS_PER_S, end * TICKS_PER_S
    tallies: dict[tuple[str, str, str], Tally] = defaultdict(Counter)
    for (tick, node, way, zone, outcome), count in seen.outcomes.items():
        if first <= tick < last:
            tallies[node, way, zone][outcome] += count
    # A name that is fetched on demand may rightly be turned away until it is held.
    for tick, node, way, zone, name, sent in seen.denied_on_demand:
        if first <= tick < last and seen.first_held.get(name, (sent,))[0] < sent:
            tallies[node, way, zone]["denied"] += 1
    return tallies


def _compare(seen: Seen, outage: Fault, cut: str, tallies: dict) -> None:
    for (node, way, zone), tally in tallies.items():
        if _is_cut_off(island_of(node), zone, cut):
            others: Tally = Counter()
            for each in ORIGINS:
                if not _is_cut_off(island_of(node), each, cut):
                    others.update(tallies.get((node, way, each), {}))
            if _chance_of_so_many_denied(tally, others) < CHANCE:
                rule = "P8 a stale zone was refused where others were answered"
                seen.findings.add(rule, node, way, zone, outage, dict(tally), dict(others))


def _require_answers(record: Record, seen: Seen, outage: Fault, cut: str, tallies: dict) -> None:
    at_the_end = _tally(seen, outage.end - LAST_S, outage.end)
    for (node, way, zone), tally in tallies.items():
        if node in record.members and _is_cut_off(island_of(node), zone, cut):
            seen.counts["stale in outages"] += tally["stale"]
            if at_the_end[node, way, zone].total() >= MANY_LOOKUPS and not tally["stale"]:
                rule = "P8 a sound node gave no stale answer in an outage"
                seen.findings.add(rule, node, way, zone, outage, dict(tally))


def _chance_of_so_many_denied(tally: Tally, others: Tally) -> float:
    """Fisher's exact test, one-sided."""
    asked, denied = tally.total(), tally["denied"] + others["denied"]
    ways = _log_choose(asked + others.total(), denied)
    return sum(
        exp(_log_choose(asked, ours) + _log_choose(others.total(), denied - ours) - ways)
        for ours in range(tally["denied"], min(asked, denied) + 1)
    )


def _log_choose(items: int, chosen: int) -> float:
    return lgamma(items + 1) - lgamma(chosen + 1) - lgamma(items - chosen + 1)
