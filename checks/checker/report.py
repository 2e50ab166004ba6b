"""Prints a verdict: the faults and their costs, what was checked, and what was broken."""

import json
from collections import Counter

from checker.answers import Seen
from checker.findings import Findings
from checker.record import Record, island_of
from checker.samples import SAMPLES
from checker.timing import Timing

FIGURES = ("silence_ms", "updates_ms", "tickets_ms", "switch_ms")


def show_findings(title: str, findings: Findings) -> None:
    for rule, count in sorted(findings.counts.items()):
        print(f"{title}: {rule} ({count})", *findings.examples[rule], sep="\n    ")


def show(record: Record, seen: Seen, timing: Timing) -> None:
    print(f"{'at_s':>7} {'fault':20} {'on':30} {'back_s':>6}", *FIGURES)
    for fault in timing.faults:
        targets = ",".join(fault.targets) + " (leader)" * fault.leader
        figures = [getattr(fault, name) for name in FIGURES]
        print(
            f"{fault.start:7.1f} {fault.kind:20} {targets:30} {fault.recovered - fault.end:6.1f}",
            *(f"{'-' if figure is None else figure:>10}" for figure in figures),
        )
    print(f"Times in the evidence count from {record.start['at']:.3f}.")
    show_findings("MISSED", timing.misses())
    show_findings("BROKEN", seen.findings)
    summary = {
        "broken": seen.findings.counts.total(),
        "seconds": round(timing.length),
        "faults": Counter(fault.kind for fault in timing.faults),
        "leaders_struck": sum(fault.leader for fault in timing.faults),
        "seen": seen.counts,
        "updates": Counter(f"{each['way']} {each['outcome']}" for each in record.events["update"]),
        "copies": len(record.events["copy"]),
        "worst_late_share": timing.worst_late_share(),
    }
    for name in FIGURES:
        values = sorted(v for fault in timing.faults if (v := getattr(fault, name)) is not None)
        if values:
            summary[name] = {"of": len(values), "median": values[len(values) // 2]}
            summary[name]["worst"] = values[-1]
    print(json.dumps(summary))


def check_coverage(record: Record, seen: Seen, timing: Timing) -> None:
    """A run in which some kind of client got nowhere proves nothing."""
    saved = {each["way"] for each in record.events["update"] if each["outcome"] == "saved"}
    for kind in (
        "answered",
        "pending",
        "tickets",
        "compared",
        "http lookup",
        "http ticket",
        "http inbox",
    ):
        if not seen.counts[kind]:
            seen.findings.add("the run did not cover", kind)
    for way in {"http", "dns", "large"} - saved:
        seen.findings.add("the run did not cover", "updates by", way)
    if lacking := {sample.kind for sample in SAMPLES if sample.sound} - seen.types:
        if "types" in record.workload.unusual:
            seen.findings.add("the run did not cover", "types", sorted(lacking))
    if record.workload.wide:
        _check_width(record, seen)
    if any(fault.kind == "link-outage" for fault in timing.faults) and not seen.counts["stale"]:
        seen.findings.add("P8 a link's outage brought no stale answer")


def _check_width(record: Record, seen: Seen) -> None:
    """Every gateway, the newcomers too, must have done each kind of work."""
    events, nodes = record.events, set(record.start["nodes"])
    saving = {each["node"] for each in events["update"] if each["outcome"] == "saved"}
    issuing = {each["node"] for each in events["lookup"] if each["code"] == 202}
    lacking = {
        "lookups over TCP": nodes - {each["node"] for each in events["stream"] if each["replies"]},
        "answers": {node for node in nodes if not seen.answered_ms[node]},
        "updates": {node for node in nodes if island_of(node) != "hellas"} - saving,
        "tickets": {node for node in nodes if island_of(node) == "tharsis"} - issuing,
        "shapes": {kind for kind in ("wildcard", "referral") if not seen.counts[kind]},
    }
    for what, where in lacking.items():
        if where:
            seen.findings.add("the run did not cover", what, sorted(where))
