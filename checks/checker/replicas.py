"""Partial replicas: they keep up with their origin, and at the end hold just what it does."""

from checker import streams
from checker.answers import Seen
from checker.record import Record
from checker.requesters import OF_LARGE_NAMES, look_up
from checker.samples import mnemonic
from checker.site import Site, Web
from checker.timing import Fault
from checker.workload import ODD, ON_DEMAND, serial_of, zone_of

AT_ONCE = 50
TRIES = 3

# How long a replica may stay behind while its way to the origin is open.
LAG_S = 30

# These close the way. Other faults leave it a majority, and excuse at most LAG_S more in all.
CLOSING = {"link-outage", "kill-relay", "kill-island", "forgetful-majority", "switching"}


def read_all(site: Site, node: str) -> None:
    """Asks a node for every name that any inbox lists. The model then judges the answers."""
    web, events = Web(site), site.events(f"last-names-{node}")
    small, large = set(), set()
    for call in Record.read_events(site.record / "last-requests.jsonl"):
        for entry in call["reply"].get("answers", []):
            name, kind = entry["name"], mnemonic(entry["type"])
            (large if call["requester"] == OF_LARGE_NAMES else small).add((name, kind))
            if zone_of(name) == ON_DEMAND:
                small |= {(name, "A"), (name, "TXT")}
    left = sorted(small)
    with (site.record / f"last-{node}.lookups").open("wb") as file:
        for _ in range(TRIES):
            batches = [left[at : at + AT_ONCE] for at in range(0, len(left), AT_ONCE)]
            left = [each for batch in batches for each in streams.ask_once(site, node, batch, file)]
    left += [q for q in large if look_up(web, events, node, *q, OF_LARGE_NAMES)["code"] != 200]
    events.add("compared", node=node, questions=len(small) + len(large), left=left[:10])


def check_end(record: Record, seen: Seen) -> None:
    compared = {each["node"]: each for each in record.events["compared"]}
    for node in record.members:
        if node.startswith("tharsis-"):
            if node not in compared or compared[node]["left"]:
                seen.findings.add("P4 a partial replica lacks names", node, compared.get(node))
            else:
                seen.counts["compared"] += compared[node]["questions"]


def _covered(faults: list[Fault], start: float, end: float) -> float:
    """How much of a span lies in a fault or the recovery from one. Overlaps count once."""
    total = 0.0
    for fault in sorted(faults, key=lambda each: each.start):
        until = min(end, fault.recovered)
        total += max(0, until - max(start, fault.start))
        start = max(start, until)
    return total


def check_lag(record: Record, seen: Seen, faults: list[Fault]) -> None:
    on_the_way = [f for f in faults if not all("luna" in target for target in f.targets)]
    closing = [f for f in on_the_way if f.kind in CLOSING or len(f.targets) > 1]
    zero = record.start["at"]
    for apex in (ON_DEMAND, ODD):
        reached = stop = record.events["stop"][0]["at"] - zero
        steps = {key[2] for key in seen.first_got if key[1] == apex}
        for step in sorted(steps - {0}, reverse=True):  # nobody may have asked before a change
            if got := seen.first_got.get(("tharsis", apex, step)):
                reached = min(reached, got[0] - zero)
            since = seen.first_got.get(("earth", apex, step), (zero + stop,))[0] - zero
            closed = _covered(closing, since, reached)
            excused = min(_covered(on_the_way, since, reached), closed + LAG_S)
            if reached - since - excused > LAG_S:
                rule = "P4 a partial replica stood still"
                seen.findings.add(rule, apex, serial_of(step), f"{since:.0f} to {reached:.0f} s")
