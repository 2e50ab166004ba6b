"""Judges single answers against the model, and boils them down to what the later rules need."""

import re
import struct
from collections import Counter
from collections.abc import Iterable
from typing import Any

from checker import dns, samples
from checker.findings import Findings
from checker.model import Zone
from checker.record import Event, Lookup, Record, island_of
from checker.workload import ODD, ON_DEMAND, ORIGINS, STALE_AFTER_S, STALE_TTL, TTL
from checker.workload import held_whole, step_of, zone_of

LATE_S = 0.05
TICKS_PER_S = 10
NOT_READY, STALE_ANSWER, STALE_NXDOMAIN, NO_AUTHORITY = 14, 3, 19, 22
NOT_SUPPORTED = 21
PENDING = re.compile(r"pending ticket=(\w+) expected=\S+")
STALE = re.compile(r"stale age=(\d+)s")

Moment = tuple[float, str]
"""A time, and the node concerned."""


def keep_first(table: dict, key: Any, value: Any) -> None:
    if key not in table or value < table[key]:
        table[key] = value


def keep_last(table: dict, key: Any, value: Any) -> None:
    if key not in table or value > table[key]:
        table[key] = value


class Seen:
    """What clients saw. Parts of a record are boiled down apart, and then merged."""

    def __init__(self) -> None:
        self.findings = Findings()
        self.counts: Counter[str] = Counter()
        # By island, zone and step: its first receipt, and the last request that still got it.
        self.first_got: dict[tuple[str, str, int], Moment] = {}
        self.last_sent: dict[tuple[str, str, int], Moment] = {}
        self.last_sent_fresh: dict[tuple[str, str, int], Moment] = {}
        # The same for names that are fetched on demand.
        self.first_held: dict[str, Moment] = {}
        self.last_missed: dict[str, Moment] = {}
        # Requester, name and type; for a ticket, then its ID.
        self.asked: set[tuple[str, str, str]] = set()
        self.tickets: set[tuple[str, str, str, str]] = set()
        # The types that the odd zone's partial replica has served.
        self.types: set[str] = set()
        # By node, a bit for each millisecond of the run in which it was asked, or answered.
        self.asked_ms: dict[str, int] = {}
        self.answered_ms: dict[str, int] = {}
        # Lookups of local names, by node and tick.
        self.local: Counter[tuple[str, int]] = Counter()
        self.local_in_time: Counter[tuple[str, int]] = Counter()
        # All lookups, by tick, node, way, zone and outcome. Some have a name and a time instead.
        self.outcomes: Counter[tuple[int, str, str, str, str]] = Counter()
        self.denied_on_demand: set[tuple[int, str, str, str, str, float]] = set()

    def merge(self, other: "Seen") -> None:
        self.findings.merge(other.findings)
        for field in ("counts", "local", "local_in_time", "asked", "tickets", "outcomes"):
            getattr(self, field).update(getattr(other, field))
        self.types |= other.types
        self.denied_on_demand |= other.denied_on_demand
        for field in ("first_got", "first_held", "last_sent", "last_sent_fresh", "last_missed"):
            keep, table = keep_first if "first" in field else keep_last, getattr(self, field)
            for key, moment in getattr(other, field).items():
                keep(table, key, moment)
        for field in ("asked_ms", "answered_ms"):
            for node, bits in getattr(other, field).items():
                getattr(self, field)[node] = getattr(self, field).get(node, 0) | bits


class Reader:
    def __init__(self, record: Record, zones: dict[str, Zone]) -> None:
        self.zones, self.seen = zones, Seen()
        self.nodes, self.start = record.start["nodes"], record.start["at"]
        self.islands = {node: island_of(node) for node in self.nodes}

    def shown(self, node: str, sent: float, got: float, zone: str, step: int, fresh: bool) -> None:
        seen, key = self.seen, (self.islands[node], zone, step)
        keep_first(seen.first_got, key, (got, node))
        keep_last(seen.last_sent, key, (sent, node))
        if fresh:
            keep_last(seen.last_sent_fresh, key, (sent, node))

    def tally(self, node: str, sent: float, way: str, name: str, outcome: str) -> None:
        """Leaves out tickets, aliases into another zone, and what is not drawn at random."""
        if outcome != "pending" and not name.startswith("x") and zone_of(name) != ODD:
            zone = zone_of(name)
            key = int((sent - self.start) * TICKS_PER_S), node, way, zone
            if outcome in ("answered", "stale"):
                self.seen.outcomes[*key, outcome] += 1
            elif held_whole(self.islands[node], zone):
                self.seen.outcomes[*key, "denied"] += 1
            else:
                self.seen.denied_on_demand.add((*key, name, sent))

    def lookups(self, lookups: Iterable[Lookup]) -> Seen:
        seen = self.seen
        asked, answered = ({node: set() for node in self.nodes} for _ in range(2))
        for sent, got, index, question, message in lookups:
            node, name = self.nodes[index], dns.read_name(question, 0, {})[0]
            kind, zone = dns.ALL_TYPE_NAMES[int.from_bytes(question[-4:-2])], zone_of(name)
            if zone in (ON_DEMAND, ODD):
                seen.asked.add(("", name, kind))
            try:
                outcome = self._reply(node, sent, got, name, kind, question, message)
            except (ValueError, LookupError, RecursionError, struct.error):
                seen.findings.add("P1 a reply is malformed", node, sent, name, message.hex())
                outcome = "malformed"
            if zone == ODD:
                seen.counts[f"unusual {outcome}"] += 1
                continue
            seen.counts[outcome] += 1
            self.tally(node, sent, "dns", name, outcome)
            asked[node].add(int((sent - self.start) * 1000))
            if good := outcome in ("answered", "stale"):
                answered[node].add(int((got - self.start) * 1000))
            if ORIGINS[zone] == self.islands[node]:
                key = node, int((sent - self.start) * TICKS_PER_S)
                seen.local[key] += 1
                seen.local_in_time[key] += good and got - sent <= LATE_S
        seen.asked_ms = {node: _bits(times) for node, times in asked.items()}
        seen.answered_ms = {node: _bits(times) for node, times in answered.items()}
        return seen

    def _reply(
        self, node: str, sent: float, got: float, name: str, kind: str, asked: bytes, message: bytes
    ) -> str:
        if not message:
            return "unanswered"
        reply, add = dns.parse(message), self.seen.findings.add
        if not message.startswith(asked, dns.HEADER_BYTES):
            raise ValueError("another question")
        notes = reply.errors + [(None, each[3][1:-1]) for each in reply.others if each[2] == "TXT"]
        if reply.rcode == dns.REFUSED and not reply.answers and not reply.others:
            # Without EDNS, a refusal has no room for its cause.
            plain = len(message) == dns.HEADER_BYTES + len(asked)
            if plain or [code for code, _ in notes] == [NOT_READY]:
                return "refused"
        if reply.flags & dns.TRUNCATED:
            return "truncated"
        referral = [each for each in reply.others if each[2] == "NS" and each[0] not in ORIGINS]
        # A query that asks for recursion gets a referral as SERVFAIL, with the cause.
        notes = [each for each in notes if not referral or each[0] != NOT_SUPPORTED]
        if (
            reply.rcode == dns.SERVFAIL
            and not referral
            and notes
            and not held_whole(self.islands[node], zone_of(name))
        ):
            code, note = notes[0]
            if code in (NO_AUTHORITY, None) and (ticket := PENDING.fullmatch(note)):
                self.missed(node, sent, "", name, kind, ticket[1])
                return "pending"
            if code in (0, None):
                return "miss refused"
        if reply.rcode not in (dns.NOERROR, dns.SERVFAIL if referral else dns.NXDOMAIN):
            add("P8 a lookup failed for no stated cause", node, sent, name, reply)
            return "failed"
        absent = reply.rcode == dns.NXDOMAIN
        for code, note in notes:
            age = STALE.fullmatch(note)
            right_code = code in (None, STALE_NXDOMAIN if absent else STALE_ANSWER)
            if not age or int(age[1]) < STALE_AFTER_S or not right_code:
                add("P8 a stale mark is wrong", node, sent, name, reply)
        serials = {each[0]: int(each[3]) for each in reply.others if each[2] == "SOA"}
        records = [dns.text(each) for each in reply.answers + referral]
        self.answer(node, sent, got, name, kind, absent, records, serials, bool(notes))
        return "stale" if notes else "answered"

    def missed(
        self, node: str, sent: float, requester: str, name: str, kind: str, ticket: str
    ) -> None:
        if held_whole(self.islands[node], zone_of(name)):
            self.seen.findings.add("P6 a ticket for a name that is held", node, sent, name)
        self.seen.tickets.add((requester, name, kind, ticket))
        keep_last(self.seen.last_missed, name, (sent, node))

    def json_answer(self, call: Event, name: str, kind: str, reply: Event) -> None:
        facts = call["node"], call["sent"], name, reply
        if reply["status"] not in ("ok", "nodata", "nxdomain", "referral"):
            return self.seen.findings.add("P1 an answer is wrong", *facts)
        serials = {zone["zone"]: zone["serial"] for zone in reply["zones"]}
        found = any(f" IN {kind} " in record for record in reply["records"])
        if serials.get(reply["zone"]) != reply["serial"] or found != (reply["status"] == "ok"):
            self.seen.findings.add("P1 an answer is wrong", *facts)
        if reply["age_s"] != STALE_AFTER_S and reply["stale"] != (reply["age_s"] > STALE_AFTER_S):
            self.seen.findings.add("P8 a stale mark is wrong", *facts)
        when, absent = (call["node"], call["sent"], call["got"]), reply["status"] == "nxdomain"
        referral = reply.get("authority", []) * (reply["status"] == "referral")
        if reply["status"] == "referral" and not referral:
            self.seen.findings.add("P1 an answer is wrong", *facts)
        records = reply["records"] + referral
        if zone_of(name) == ODD:
            records = [samples.from_words(record) for record in records]
        self.answer(*when, name, kind, absent, records, serials, reply["stale"])

    def answer(
        self,
        node: str,
        sent: float,
        got: float,
        name: str,
        kind: str,
        absent: bool,
        records: list[str],
        serials: dict[str, int],
        stale: bool,
    ) -> None:
        add, facts = self.seen.findings.add, (node, sent, name, kind, serials, records)
        expected, target, wanted = [], name, f" IN {kind} "
        while True:
            zone = zone_of(target)
            if zone not in serials:
                return add("P1 an answer states no serial", *facts)
            step = step_of(serials[zone])
            if step > self.zones[zone].last_step:
                return add("P1 an answer's serial is in no history", *facts)
            held, delegated = self.zones[zone].resolve(target, step)
            self.shown(node, sent, got, zone, step, not stale)
            if not held or zone == ODD or " IN CNAME " not in held[0]:
                break
            expected.append(held[0])
            target = held[0].rpartition(" ")[2]
        expected += [record for record in held if delegated or wanted in record]
        if zone == ODD:
            if records and not held_whole(self.islands[node], zone):
                self.seen.types.add(kind)
        elif name.count(".") > 2 and held and not name.startswith("in."):
            self.seen.counts["referral" if delegated else "wildcard"] += 1
        if stale:
            expected = [record.replace(f" {TTL} ", f" {STALE_TTL} ", 1) for record in expected]
            if all(ORIGINS[each] == self.islands[node] for each in serials):
                add("P8 a stale mark is wrong", *facts)
        if sorted(expected) != sorted(records) or absent == bool(held):
            add("P1 an answer is wrong", *facts, "nxdomain" * absent, "expected", expected)
        if not held_whole(self.islands[node], zone):
            keep_first(self.seen.first_held, name, (got, node))


def _bits(places: set[int]) -> int:
    bits = bytearray(max(places, default=0) // 8 + 1)
    for place in places:
        bits[place >> 3] |= 1 << (place & 7)
    return int.from_bytes(bits, "little")
