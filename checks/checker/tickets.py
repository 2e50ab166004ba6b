"""The rules for tickets, inboxes and requests."""

from collections import Counter, defaultdict
from math import inf

from checker.answers import Reader, Seen, keep_last
from checker.record import Record, island_of
from checker.samples import mnemonic
from checker.workload import ODD, zone_of

UNAVAILABLE = (0, 503)


def read_calls(record: Record, reader: Reader) -> None:
    seen = reader.seen
    for kind in ("lookup", "ticket", "inbox"):
        for call in record.events[kind]:
            code, reply = call["code"], call["reply"]
            if kind == "lookup":
                seen.asked.add((call["requester"], call["name"], call["type"]))
                outcome = {200: "stale" if reply.get("stale") else "answered", 202: "pending"}
                reader.tally(
                    call["node"], call["sent"], "http", call["name"], outcome.get(code, "")
                )
            if code in UNAVAILABLE:
                continue
            seen.counts[f"http {kind}"] += 1
            if code not in (200, 202):
                rule = "P6 a ticket is lost" if kind == "ticket" else "P8 an HTTP call failed"
                seen.findings.add(rule, call)
            elif kind == "inbox":
                for entry in reply["answers"]:
                    reader.json_answer(call, entry["name"], mnemonic(entry["type"]), entry)
            elif code == 200:
                reader.json_answer(call, call["name"], call.get("type", "A"), reply)
            elif kind == "lookup":
                asked = call["requester"], call["name"], call["type"]
                reader.missed(call["node"], call["sent"], *asked, reply["ticket"])
            else:
                keep_last(seen.last_missed, call["name"], (call["sent"], call["node"]))


def _held_at_upgrade(record: Record, seen: Seen) -> int:
    """An island that is upgraded before its origin asks once more for the names that it holds."""
    raised, older = {}, set()
    for call in sorted(record.events["status"], key=lambda call: call["got"]):
        if call["reply"].get("answering"):
            if call["reply"]["cluster"].get("format", 1) == 1:
                older.add(island_of(call["node"]))
            else:
                raised.setdefault(island_of(call["node"]), call["got"])
    if "tharsis" not in older or raised.get("tharsis", inf) >= raised.get("earth", inf):
        return 0
    return sum(sent < raised["tharsis"] for sent, _ in seen.last_missed.values())


def _held_at_switch(record: Record, seen: Seen) -> int:
    """After the switch to this version, every name that was held or awaited is asked once more."""
    ends = [event["at"] for event in record.events["switched"]]
    return sum(sent < end for end in ends for sent, _ in seen.last_missed.values())


def check(record: Record, seen: Seen) -> None:
    add = seen.findings.add
    entries: dict[tuple[str, int], tuple[str, str, str, str]] = {}
    final_sizes: dict[str, Counter[str]] = defaultdict(Counter)
    for call in record.events["inbox"]:
        requester, page = call["requester"], call["reply"].get("answers", [])
        if "final" in call:
            final_sizes[requester][call["node"]] += len(page)
        for number, entry in enumerate(page, call["after"] + 1):
            if entry["seq"] != number:
                add("P6 an inbox has a gap", call["node"], call["sent"], requester, number)
            ticket = requester, entry["name"], mnemonic(entry["type"]), entry["ticket"]
            if entries.setdefault((requester, entry["seq"]), ticket) != ticket:
                add("P6 an inbox changed", call["node"], call["sent"], requester, entry)
    for requester, size in Counter(requester for requester, _ in entries).items():
        if set(final_sizes[requester].values()) != {size}:
            add("P6 an inbox changed", requester, size, "entries, then", final_sizes[requester])

    answered = set(entries.values())
    seen.counts["tickets"] = len(answered)
    for ticket in seen.tickets - answered:
        add("P6 a ticket is lost", ticket)
    for ticket, times in Counter(ticket[3] for ticket in entries.values()).items():
        if times > 1:
            add("P6 a ticket was answered twice", ticket)
    # No name is dropped within a run, so a question can miss only until its one answer.
    for question, times in Counter(ticket[:3] for ticket in answered | seen.tickets).items():
        if times > 1:
            add("P6 one question got two tickets", question)
        if question not in seen.asked:
            add("P6 a ticket that nobody asked for", question)

    # An alias's target may need a request of its own.
    names = {ticket[1] for ticket in answered}
    names |= {f"h{name[1:]}" for name in names if name[0] == "c" and zone_of(name) != ODD}
    seen.counts["names missed"] = len(names)
    most = len(names) + _held_at_upgrade(record, seen) + _held_at_switch(record, seen)
    for call in record.events["status"]:
        if "final" in call and call["code"] == 200 and island_of(call["node"]) == "tharsis":
            seen.counts["names requested"] = call["reply"]["requests_sent"]
            if call["reply"]["requests_sent"] > most:
                add("P7 more requests than names", call["reply"]["requests_sent"], most)
            if call["reply"]["tickets_open"]:
                add("P6 tickets stayed open", call["node"], call["reply"]["tickets_open"])
