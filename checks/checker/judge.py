"""Checks a record against the promises. It needs no running lab."""

from collections import defaultdict
from pathlib import Path

from checker import model, probe, replicas, tickets
from checker.answers import Reader, Seen
from checker.findings import Findings
from checker.record import Record, island_of, read_lookups
from checker.recorder import FORK
from checker.transfers import pairs
from checker.workload import BULK, CHILD, ORIGINS, STALE_AFTER_S, serial_of, step_of

# How far the hosts' clocks may differ.
CLOCK_SLACK_S = 0.25

Zones = dict[str, model.Zone]

_inherited: tuple[Record, Zones]


def _read_file(path: Path) -> Seen:
    return Reader(*_inherited).lookups(read_lookups(path))


def judge(record: Record, processes: int) -> Seen:
    global _inherited
    seen = Seen()
    zones = model.build(record, seen.findings)
    _inherited = record, zones
    with FORK.Pool(processes) as pool:
        for part in pool.imap_unordered(_read_file, record.lookup_files):
            seen.merge(part)
    conclude(record, zones, seen)
    return seen


def conclude(record: Record, zones: Zones, seen: Seen) -> None:
    """Adds the events to the lookups seen, and applies the rules that span the whole run."""
    reader = Reader(record, zones)
    tickets.read_calls(record, reader)
    read_serials(record, zones, reader)
    seen.merge(reader.seen)
    check_order(zones, seen)
    check_ages(zones, seen)
    check_histories(record, zones, seen.findings)
    check_end(record, zones, seen.findings)
    replicas.check_end(record, seen)
    tickets.check(record, seen)
    probe.check(record, seen)
    for custody in record.events["custody"]:
        if not 0 < custody["before"] <= custody["after"]:
            seen.findings.add("P4 an upgraded relay lacks its parcels", custody)
    for stray in record.events["stray"]:
        seen.findings.add("P5 a reply came from another address", stray)


def read_serials(record: Record, zones: Zones, reader: Reader) -> None:
    """Transfers, statuses and acknowledgements show serials too."""
    shown = [(each, each["zone"], each["serial"]) for each in record.events["changes"]]
    shown += [(each, each["zone"], each["serial"]) for each in record.events["copy"]]
    for call in record.events["status"]:
        shown += [(call, zone["zone"], zone["serial"]) for zone in call["reply"].get("zones", [])]
    for apex, zone in zones.items():
        for step, update in enumerate(zone.transactions):
            if update.get("outcome") == "saved":
                shown.append((update, apex, serial_of(step)))
    for call, apex, serial in shown:
        if serial is not None and apex != CHILD:
            reader.shown(call["node"], call["sent"], call["got"], apex, step_of(serial), False)


def check_order(zones: Zones, seen: Seen) -> None:
    newer: dict[tuple[str, str], tuple] = {}
    for key in sorted(seen.first_got, reverse=True):
        island, apex, step = key
        got, sent = seen.first_got[key], seen.last_sent[key]
        first = newer.get((island, apex))
        if first and first[0] < sent[0]:
            rule = "P2 an older serial followed a newer one"
            seen.findings.add(rule, apex, serial_of(step), "to a request at", sent, "after", first)
        newer[island, apex] = min(first or got, (*got, serial_of(step)))
        if step > zones[apex].last_step:
            seen.findings.add("P3 a serial that was shown is lost", key, got)
        elif step and got[0] < zones[apex].transactions[step]["sent"]:
            seen.findings.add("P1 a serial was shown before its update was sent", key, got)
    for name, sent in seen.last_missed.items():
        if name in seen.first_held and seen.first_held[name][0] < sent[0]:
            seen.findings.add("P2 a miss followed an answer", name, sent, seen.first_held[name])


def check_ages(zones: Zones, seen: Seen) -> None:
    """An answer is at least as old as the moment at which its origin showed a later serial."""
    outdated = {}
    for apex, zone in zones.items():
        moment = float("inf")
        for step in range(zone.last_step, -1, -1):
            outdated[apex, step] = moment
            moment = min(moment, seen.first_got.get((ORIGINS[apex], apex, step), (moment,))[0])
    for (_, apex, step), sent in seen.last_sent_fresh.items():
        if (age := sent[0] - outdated[apex, step]) > STALE_AFTER_S + CLOCK_SLACK_S:
            seen.findings.add("P8 an old answer is not marked stale", apex, sent, f"age {age:.1f}")


def check_histories(record: Record, zones: Zones, findings: Findings) -> None:
    steps = defaultdict(set)
    for changes in record.events["changes"]:
        zone = zones[changes["zone"]]
        for each in changes["steps"]:
            step = step_of(each["to"])
            steps[island_of(changes["node"]), changes["zone"]].add(step)
            if step != step_of(each["from"]) + 1 or zone.changes[step:][:1] != [each["change"]]:
                findings.add("P4 a history differs", changes["node"], changes["zone"], each)
    for island, apex in pairs():
        missing = set(range(1, zones[apex].last_step + 1)) - steps[island, apex]
        if missing and apex != BULK:
            findings.add("P4 a history lacks serials", island, apex, serial_of(min(missing)))
    for copy in record.events["copy"]:
        if zones[copy["zone"]].digests[step_of(copy["serial"]) :][:1] != [copy["digest"]]:
            findings.add("P4 a copy differs", copy)


def check_end(record: Record, zones: Zones, findings: Findings) -> None:
    copies = {(c["node"], c["zone"]): c["serial"] for c in record.events["copy"] if "final" in c}
    statuses = {c["node"]: c["reply"] for c in record.events["status"] if "final" in c}
    for node in record.members:
        shown = {zone["zone"]: zone for zone in statuses.get(node, {}).get("zones", [])}
        for apex, zone in zones.items():
            serials = {shown.get(apex, {}).get("serial")}
            if (island_of(node), apex) in pairs():
                serials.add(copies.get((node, apex)))
            if serials != {serial_of(zone.last_step)}:
                findings.add("P4 a node did not catch up", node, apex, serials, zone.last_step)
            elif shown[apex]["stale"]:
                findings.add("P8 a zone stayed stale", node, apex)
