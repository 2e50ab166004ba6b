"""Shows that the judge can fail: forges one fault at a time into a clean record.

Each forgery must bring up its own rule. Only forged UDP lookups are read, to save time.
"""

import copy
from collections.abc import Callable
from dataclasses import replace

from checker import dns, judge, model, outages, probe, replicas
from checker.answers import Reader, keep_first
from checker.findings import Findings
from checker.record import Event, Lookup, Record, island_of
from checker.requesters import OF_LARGE_NAMES
from checker.timing import Fault, Timing
from checker.workload import ON_DEMAND, STALE_AFTER_S, address, serial_of
from harness.wire import ANSWER, Message

ZONE, NODE = "earth.", "tharsis-1"


class Forger:
    def __init__(self, clean: Record, zones: judge.Zones, real: Timing) -> None:
        self.real = real
        events = copy.copy(clean.events)
        self.record, self.zones, self.zone = replace(clean, events=events), zones, zones[ZONE]
        self.lookups: list[Lookup] = []
        self.faults: list[Fault] = []
        self.end = max(call["got"] for call in events["status"]) + STALE_AFTER_S * 2

    def take(self, kind: str, wanted: Callable[[Event], object]) -> Event:
        """A copy of the last such event, which takes its place."""
        events = self.record.events[kind] = list(self.record.events[kind])
        index = next(at for at in reversed(range(len(events))) if wanted(events[at]))
        events[index] = copy.deepcopy(events[index])
        return events[index]

    def reply(
        self, behind: int = 0, edit: Callable = list, soa: bool = True, rcode: int = 0
    ) -> None:
        """Adds a reply after the run's end, from some steps behind the zone's last."""
        name, step = f"log.{ZONE}", self.zone.last_step - behind
        message = Message(name, dns.TYPES["TXT"])
        question = bytes(message.wire[dns.HEADER_BYTES :])
        for record in edit(self.zone.at(name, step)):
            message.add(record)
        if soa:
            message.add(f"{ZONE} 300 IN SOA {ZONE} {ZONE} {serial_of(step)} 0 0 0 0", 3)
        reply = message.finish(ANSWER | rcode)
        self.lookups.append((self.end, self.end, self._node(), question, reply))

    def outage(self, answered: set[str]) -> None:
        """Adds an outage after the run's end, in which all but these zones are refused."""
        end, node = self.end - self.record.start["at"] + 1, self._node()
        start = end - outages.LONG_S - 1
        self.faults = [Fault(start, end, "link-outage", ["orbiter-tharsis"], end)]
        for zone in (ZONE, "tharsis."):
            message = Message(f"absent.{zone}", dns.TYPES["A"])
            question, code = bytes(message.wire[dns.HEADER_BYTES :]), dns.REFUSED
            if zone in answered:
                serial, code = serial_of(self.zones[zone].last_step), dns.NXDOMAIN
                message.add(f"{zone} 300 IN SOA {zone} {zone} {serial} 0 0 0 0", 3)
            self.lookups += [
                (self.end, self.end, node, question, message.finish(ANSWER | code))
            ] * 50

    def probe(self, phase: str, weight: float) -> None:
        self.record.events["probe"] = [{"phase": phase, "bytes": weight * probe.RANDOM_BYTES}]

    def stand_still(self) -> None:
        """The run goes on for long, and Tharsis never shows the last step."""
        self.record.events["stop"] = [{"at": self.end + replicas.LAG_S}]
        shown = {"zone": ON_DEMAND, "serial": serial_of(self.zones[ON_DEMAND].last_step + 1)}
        self.take("copy", lambda call: call["node"] == "earth-1" and "final" in call).update(shown)

    def stand_still_under_kills(self) -> None:
        """The same for four minutes, while one gateway of Tharsis is killed again and again."""
        self.stand_still()
        self.record.events["stop"] = [{"at": self.end + 240}]
        start = self.real.length
        end = self.end + 240 - self.record.start["at"]
        self.faults.append(Fault(start, end, "kill", [NODE], recovered=end))

    def lose_custody(self) -> None:
        self.record.events["custody"] = [{"before": 2, "after": 1}]

    def _node(self) -> int:
        return self.record.start["nodes"].index(NODE)

    def update(self, way: str) -> Event:
        return self.take(
            "update", lambda u: (u["way"], u["outcome"]) == (way, "saved") and u["add"]
        )

    def invent_update(self) -> None:
        invented = self.update("dns") | {"name": "never applied"}
        self.record.events["update"].append(invented)

    def stray(self) -> None:
        self.record.events["stray"] = [{"node": NODE, "sent": self.end, "source": ["", 0]}]

    def steps(self) -> list[Event]:
        def wanted(call: Event) -> object:
            return call["zone"] == ZONE and island_of(call["node"]) == "tharsis" and call["steps"]

        return self.take("changes", wanted)["steps"]

    def page(self) -> list[Event]:
        def wanted(call: Event) -> object:
            last = "final" in call and call["requester"] != OF_LARGE_NAMES
            return last and len(call["reply"].get("answers", [])) > 1

        return self.take("inbox", wanted)["reply"]["answers"]

    def repeat_ticket(self) -> None:
        page = self.page()
        page.append(page[0] | {"seq": page[-1]["seq"] + 1})

    def pending(self) -> Event:
        return self.take("lookup", lambda call: call["code"] == 202)

    def last_status(self) -> Event:
        return self.take("status", lambda call: call["node"] == NODE and "final" in call)["reply"]

    def http_answer(self) -> Event:
        return self.take("lookup", lambda call: call["reply"].get("status") == "ok")["reply"]


FORGERIES: list[tuple[str, Callable[[Forger], object]]] = [
    ("P1 an answer is wrong", lambda f: f.reply(edit=lambda records: records[1:])),
    ("P1 an answer is wrong", lambda f: f.reply(edit=lambda r: [*r, address(ZONE, 1, 1)])),
    ("P1 an answer is wrong", lambda f: f.reply(rcode=dns.NXDOMAIN)),
    ("P1 an answer is wrong", lambda f: f.http_answer()["records"].pop(0)),
    ("P1 an answer states no serial", lambda f: f.reply(soa=False)),
    ("P1 an answer's serial is in no history", lambda f: f.reply(behind=-1)),
    ("P2 an older serial followed a newer one", lambda f: f.reply(behind=1)),
    ("P2 a miss followed an answer", lambda f: f.pending().update(sent=f.end)),
    ("P3 an acknowledged update is lost", Forger.invent_update),
    ("P3 a refused update was applied", lambda f: f.update("dns").update(outcome="refused")),
    ("P3 a good update was rejected", lambda f: f.update("dns").update(outcome="rejected")),
    ("P3 two transactions have one serial", lambda f: f.update("http").update(serial=serial_of(1))),
    ("P4 a history lacks serials", lambda f: f.steps().pop()),
    ("P4 a history differs", lambda f: f.steps()[0]["change"].reverse()),
    ("P4 a copy differs", lambda f: f.take("copy", bool).update(digest=0)),
    ("P4 a node did not catch up", lambda f: f.last_status()["zones"][0].update(serial=-1)),
    ("P4 a partial replica lacks names", lambda f: f.take("compared", bool).update(left=["a"])),
    ("P4 a partial replica stood still", Forger.stand_still),
    ("P4 a partial replica stood still", Forger.stand_still_under_kills),
    ("P4 an upgraded relay lacks its parcels", Forger.lose_custody),
    ("P5 a reply came from another address", Forger.stray),
    ("P6 a ticket is lost", lambda f: f.pending()["reply"].update(ticket="forgotten")),
    ("P6 a ticket is lost", lambda f: f.take("ticket", bool).update(code=404)),
    ("P6 a ticket was answered twice", Forger.repeat_ticket),
    ("P6 one question got two tickets", lambda f: f.pending()["reply"].update(ticket="another")),
    ("P6 an inbox has a gap", lambda f: f.page().pop(0)),
    ("P6 an inbox changed", lambda f: f.page().pop()),
    ("P6 tickets stayed open", lambda f: f.last_status().update(tickets_open=1)),
    ("P7 more requests than names", lambda f: f.last_status().update(requests_sent=10**9)),
    ("P7 the requests did not show on the link", lambda f: f.probe("first", 0.9)),
    ("P7 the link carried outstanding names again", lambda f: f.probe("a restart", 1)),
    ("P8 a stale zone was refused where others were answered", lambda f: f.outage({"tharsis."})),
    ("P8 a sound node gave no stale answer in an outage", lambda f: f.outage(set())),
    ("P8 a sound node gave no stale answer in an outage", lambda f: f.outage({ZONE, "tharsis."})),
    ("P8 an old answer is not marked stale", lambda f: f.reply(behind=1)),
    ("P8 a stale mark is wrong", lambda f: f.http_answer().update(stale=False, age_s=999)),
    ("P8 a lookup failed for no stated cause", lambda f: f.reply(rcode=dns.SERVFAIL)),
    ("P8 a lookup failed for no stated cause", lambda f: f.reply(rcode=dns.REFUSED)),
    ("P8 a zone stayed stale", lambda f: f.last_status()["zones"][0].update(stale=True)),
]


def _broken(forger: Forger, zones: judge.Zones, rebuild: bool) -> Findings:
    reader = Reader(forger.record, zones)
    seen = reader.lookups(forger.lookups)
    if rebuild:
        model.build(forger.record, seen.findings)
    judge.conclude(forger.record, zones, seen)
    outages.check(forger.record, seen, forger.faults)
    # Without the run's UDP lookups, a replica would seem to get its serials later than it did.
    for key, moment in forger.real.seen.first_got.items():
        keep_first(seen.first_got, key, moment)
    replicas.check_lag(forger.record, seen, forger.faults + forger.real.faults)
    return seen.findings


def check(clean: Record, timing: Timing, findings: Findings) -> None:
    zones = model.build(clean, Findings())
    honest = Forger(clean, zones, timing)
    honest.reply()
    baseline = _broken(honest, zones, True).counts
    for rule, forge in FORGERIES:
        forge(forger := Forger(clean, zones, timing))
        if baseline[rule] or not _broken(forger, zones, rule.startswith("P3")).counts[rule]:
            findings.add("a forgery was not caught", rule)
    if len(_stall(clean, timing).misses().counts) != 3:
        findings.add("a forgery was not caught", "a stall")
    print(f"Tried {len(FORGERIES) + 1} forgeries.")


def _stall(clean: Record, timing: Timing) -> Timing:
    """A run in which a node's pause silences its peer too, and stops updates."""
    seen, peer = copy.copy(timing.seen), "tharsis-2"
    seen.answered_ms = seen.answered_ms | {peer: seen.answered_ms[peer] & ~(2**500 - 1 << 12_000)}
    seen.local_in_time = copy.copy(seen.local_in_time)
    seen.local_in_time.update({(peer, tick): -seen.local[peer, tick] for tick in range(150, 155)})
    record = replace(clean, events=clean.events | {"update": []})
    return Timing(record, seen, [Fault(11, 13, "pause", [NODE])])
