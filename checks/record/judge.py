#!/usr/bin/python3
"""Judges a record against the promises. Usage: judge.py RECORD"""
import json
import re
import struct
import sys
import zlib
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from pathlib import Path

import faults
import model
import wire
import world
from clients import SOURCES
from machines import HOSTS
from model import NEVER, rank

REPLY, LOOKUP = struct.Struct("<qqII48sHBBBBBB16s"), struct.Struct("<qiiIBBBx")
APEXES = {zlib.crc32(wire.name(zone)): zone for zone in [*world.ZONES, world.OVERRIDE]}
LOADED = re.compile(r"l(\d+)\.")  # the stamp that a load adds, named by the time
S = 1_000_000
SPREAD = (
    40 * S
)  # how long an order may take to reach another island, after the last fault that was in its way
NODE_FAULTS = (*faults.NODE_FAULTS, "restore", "switch")


def tuples(records):
    return [tuple(record) for record in records]


def is_local(name):
    """Whether Mars answers this from its own zones, whatever the writers have made an alias."""
    return name.endswith("mars.") and not name.startswith(("n", "q", "x"))


class Judge:
    def __init__(self, folder, forge=None):
        self.folder, self.found, self.counts = Path(folder), defaultdict(list), Counter()
        self.events = defaultdict(list)
        for line in (self.folder / "events.jsonl").open():
            event = json.loads(line)
            self.events[event["kind"]].append(event)
        self.begin = self.events["begin"][0]
        self.options, self.spans = self.begin["options"], self.events["span"]
        world.grow(self.options["names"])
        self.questions = [tuple(line.split()) for line in (self.folder / "questions.txt").open()]
        self.replies = {
            island: (self.folder / f"{island}.replies").read_bytes() for island in world.WHOLE
        }
        if forge:
            forge(self)
        self.seen = defaultdict(
            dict
        )  # island and zone: serial: [first receipt, its witness, last sending, its witness]
        self.tickets = defaultdict(
            lambda: {
                "asked": set(),
                "shown": NEVER,
                "last_shown": 0,
                "pending": 0,
                "answered": NEVER,
                "places": set(),
                "answers": [],
                "waits": [],
            }
        )
        self.restores = [s for s in self.spans if s["what"] == "restore"]
        self.verdicts, self.held, self.missed, self.silence = (
            {},
            {},
            defaultdict(dict),
            defaultdict(list),
        )
        for step in (
            self.read_histories,
            self.updates,
            self.backlog,
            self.read_udp,
            self.read_tcp,
            self.read_http,
            self.serials,
            self.hiding,
            self.resuming,
            self.inboxes,
            self.keeping,
            self.health,
            self.times,
            self.switches,
            self.ways,
        ):
            step()

    def t(self, time):
        return f"{(time - self.begin['at']) / S:.3f}"

    def fail(self, promise, rule, text):
        self.found[promise, rule].append(text)

    def during(self, kinds, a, b, before=0, after=0, **where):
        return [
            s
            for s in self.spans
            if s["what"] in kinds
            and s["began"] - before <= b
            and a <= s["at"] + after
            and all(s.get(k) == v for k, v in where.items())
        ]

    def lately(self, kinds, time, **where):
        """Whether such an order may still have been on its way."""
        for span in self.during(kinds, 0, time, **where):
            end = span["at"]
            for fault in sorted(
                self.during(("link", "relay", "drain", "restore", "adopt"), span["began"], time),
                key=lambda s: s["began"],
            ):
                end = max(end, fault["at"]) if fault["began"] < end + SPREAD else end
            if time < end + SPREAD:
                return True

    def lost_by_restore(self, island, time):
        return any(s["island"] == island and s["backup"] <= time <= s["at"] for s in self.restores)

    def saw(self, island, zone, serial, sent, got, witness):
        known = self.seen[island, zone].setdefault(serial, [NEVER, None, 0, None])
        if got < known[0]:
            known[:2] = got, witness
        if sent > known[2]:
            known[2:] = sent, witness

    def read_histories(self):
        steps, snapshots = defaultdict(dict), defaultdict(lambda: defaultdict(list))
        for e in self.events["axfr"] + self.events["ixfr"]:
            zone, island, serial = e["zone"], e["node"][:-2], rank(e["zone"], e["serial"])
            self.saw(island, zone, serial, e["sent"], e["got"], f"{e['kind']} at {e['node']}")
            self.counts["X4 transfers"] += 1
            if e["kind"] == "axfr":
                snapshots[zone][serial].append(
                    (e["node"], frozenset(tuples(e["records"][0])), e["records"][1])
                )
                ordered = self.during(
                    ("subscribe", "refill", "hide", "move", "remove"), 0, e["got"], zone=zone
                ) or self.during(("restore",), 0, e["got"])
                if (
                    zone == "big.earth."
                    and e["since"] is not None
                    and e["serial"] - e["since"] > 3000
                ):
                    self.counts["(transfers from before the history that is kept for IXFR)"] += 1
                elif e["since"] is not None and not ordered:
                    self.fail(
                        "F1 F2 B14",
                        "history is missing with no order",
                        f"{self.t(e['sent'])} {e['node']} {zone} from {e['since']} to {e['serial']}",
                    )
                continue
            at = rank(zone, e["since"])
            for before, after, gone, new in e["steps"]:
                step = (
                    rank(zone, before),
                    rank(zone, after),
                    (sorted(tuples(gone[0])), gone[1]),
                    (sorted(tuples(new[0])), new[1]),
                )
                self.counts["F1 steps of histories"] += 1
                if step[:2] != (at, at + 1):
                    self.fail(
                        "F1 U3 X4 B14",
                        "a serial is skipped",
                        f"{self.t(e['sent'])} {e['node']} {zone} {before}>{after}",
                    )
                if steps[zone].setdefault(step[1], step) != step:
                    self.fail(
                        "F1 B14",
                        "histories differ",
                        f"{self.t(e['sent'])} {e['node']} {zone} {after}",
                    )
                at = step[1]
        self.histories = {
            zone: model.History(zone, steps[zone].values(), snapshots[zone]) for zone in world.ZONES
        }
        for history in self.histories.values():
            for fault in history.faults:
                self.fail("A2 X4 F1", "a transfer is not one serial", fault)
        self.newest = {zone: max(history.states) for zone, history in self.histories.items()}

    def updates(self):
        self.committed = defaultdict(dict)  # zone: serial: a time by which it had been saved
        sent = {(e["zone"], e["mark"]): e for e in self.events["update"]}
        applied, loads = defaultdict(list), []
        for zone, history in self.histories.items():
            for serial, (before, gone, new) in history.steps.items():
                if stamps := [r for r in new[0] if LOADED.match(r[0])]:
                    loads.append((zone, serial, stamps[0]))
                    continue
                marks = [r[2] for r in new[0] if r[0][0] == "m" and r[1] == "TXT"]
                e = sent.get((zone, marks[0])) if len(marks) == 1 else None
                if e is None:
                    if not self.during(("load", "remove", "move"), 0, NEVER, zone=zone):
                        self.fail("U1 U2", "a step that nobody sent", f"{zone} {serial} {marks}")
                    continue
                applied[zone, e["mark"]].append(serial)
                if (state := history.states.get(before)) is not None:
                    self.counts["U2 steps replayed"] += 1
                    after = frozenset(
                        r
                        for r in state - set(tuples(e.get("delete", [])))
                        if r[0] not in e.get("clear", [])
                    ) | set(tuples(e["add"]))
                    if after != history.states[serial]:
                        self.fail(
                            "U2 U5 A2",
                            "a step is not the transaction sent",
                            f"{zone} {serial} {e['mark']} {list(after ^ history.states[serial])[:4]}",
                        )
                    for need in tuples(e.get("needs", [])):
                        if history.own(need[0], before) != {need}:
                            self.fail(
                                "U5",
                                "applied against its prerequisite",
                                f"{zone} {serial} {e['mark']}",
                            )
        calls = defaultdict(list)
        for (zone, mark), e in sent.items():
            serials, island, history, where = (
                applied[zone, mark],
                e["node"][:-2],
                self.histories[zone],
                f"{self.t(e['sent'])} {e['node']} {e['how']} {zone} {mark} status {e['status']}",
            )
            self.counts[f"U1 updates {e['outcome']}"] += 1
            if len(serials) > 1:
                self.fail("U1", "applied twice", f"{where} at {serials}")
            if serials and (e["outcome"] == "refused" or e.get("bad")):
                self.fail(
                    "U2 U4 U8",
                    "refused or bad, and applied",
                    f"{where} at {serials} {e.get('error')}",
                )
            if e.get("status") == 500:
                self.fail("D9", "an internal error", f"{where} {e.get('error')}")
            if serials:
                calls[zone, e["node"], e["sent"]].append((e["part"], serials[0]))
            if e["outcome"] != "saved" and not e.get("counted"):
                continue
            moves = [
                s
                for s in self.spans
                if s["what"] == "move" and s["zone"] == zone and s.get("ceded", NEVER) < e["sent"]
            ]
            next_move = [s["new"] for s in self.during(("move",), e["sent"], e["got"], zone=zone)]
            if island not in [moves[-1]["new"] if moves else world.ZONES[zone][0], *next_move]:
                self.fail("U6 O4", "saved at an island that is not the origin", where)
            if e["serial"] is not None:
                self.saw(
                    island,
                    zone,
                    rank(zone, e["serial"]),
                    e["sent"],
                    e["got"],
                    f"acknowledgement at {e['node']}",
                )
                if serials and serials[0] != rank(zone, e["serial"]):
                    self.fail(
                        "U1 U3",
                        "acknowledged with another serial",
                        f"{where} {e['serial']} {serials}",
                    )
            if serials and e["outcome"] == "saved":
                self.saw(
                    island, zone, serials[0], e["sent"], e["got"], f"acknowledgement at {e['node']}"
                )
                self.committed[zone][serials[0]] = e["got"]
            elif not serials:
                undone = [
                    s for s in self.restores if s["island"] == island and e["sent"] < s["stopped"]
                ]
                if any(s["backup"] <= e["got"] for s in undone):
                    continue
                if any(s["began"] - 5 * S <= e["got"] for s in undone) or self.during(
                    ("remove", "move"), e["sent"], e["got"], 5 * S, 2 * S
                ):
                    self.counts["(updates whose step was removed unread)"] += 1
                else:
                    self.fail("U1 B13 N1", "an acknowledged update is lost", where)
        for load in loads:
            self.load(*load)
        for key, parts in calls.items():
            if [serial for _, serial in sorted(parts)] != sorted(serial for _, serial in parts):
                self.fail("U4 U5", "one call's updates are out of order", f"{key} {parts}")
        for span in self.restores:
            for zone, history in self.histories.items():
                shown = self.seen[span["island"], zone]
                first = min(
                    (
                        serial
                        for serial, known in shown.items()
                        if span["stopped"] < known[0] < span["at"] and known[2] > span["stopped"]
                    ),
                    default=None,
                )
                floor = max(
                    (
                        serial
                        for serial, time in self.committed[zone].items()
                        if time < span["backup"]
                    ),
                    default=0,
                )
                if (
                    world.ZONES[zone][0] == span["island"]
                    and first in history.states
                    and not self.during(("move",), 0, span["at"], zone=zone)
                ):
                    self.counts["R2 restored zones"] += 1
                    same = [
                        serial
                        for serial, state in history.states.items()
                        if floor <= serial < first and state == history.states[first]
                    ]
                    if not same:
                        self.fail(
                            "R2",
                            "the restored zone is no version since the backup began",
                            f"{zone} at {first}",
                        )
                    elif first - self.start_of_life(history, same[0]) <= 100_000_000 or any(
                        serial >= first and known[0] < span["stopped"]
                        for serial, known in shown.items()
                    ):
                        self.fail(
                            "R4", "the serial is under its ceiling", f"{zone} {same[0]} to {first}"
                        )
        self.replaced = {}
        for zone, times in self.committed.items():
            serials, earliest = sorted(times), [NEVER]
            for serial in reversed(serials):
                earliest.append(min(earliest[-1], times[serial]))
            self.replaced[zone] = serials, earliest[::-1]

    def backlog(self):
        """The model knows a backlog's bulk only by digests, so those must be what was sent."""
        sent = {e["mark"]: e["bulk"] for e in self.events["update"] if e["how"] == "backlog"}
        present = set()
        for serial, (_, gone, new) in sorted(self.histories["big.earth."].steps.items()):
            for mark in {record[2] for record in new[0]} & sent.keys():
                turn, (deleted, added) = int(mark.split("-")[1]), sent[mark]
                present.add(turn)
                self.counts["B7 transactions of a backlog"] += 1
                if (gone[1], new[1]) != (deleted * (turn - 4000 in present), added):
                    self.fail("U2 B7 B9", "a step's bulk is not what was sent", f"{serial} {mark}")

    def ways(self):
        for e in self.events["xdp"]:
            direct = len(self.replies["mars"]) // REPLY.size - e["by_socket"]
            self.counts["XDP replies that went round the stack"] = direct
            if direct <= 0:
                self.fail("-", "the harness failed", "no reply came by AF_XDP")

    @staticmethod
    def start_of_life(history, serial):
        """The first serial since the last restore. A ceiling starts 100 million above it or later."""
        earlier = sorted(each for each in history.states if each <= serial)
        leaps = [after for before, after in zip(earlier, earlier[1:]) if after - before > 10**7]
        return (leaps or earlier[:1])[-1]

    def load(self, zone, serial, stamp):
        """A load's step must give the zone as it was exported, and the stamp. That undoes any update since the export."""
        history, made = self.histories[zone], int(LOADED.match(stamp[0])[1])
        exports = [
            e["sent"]
            for span in self.during(("load",), made, made, zone=zone)
            for e in self.events["order"]
            if e["what"] == f"zones/export?zone={zone}" and span["began"] < e["got"] <= made
        ]
        if not exports:
            return self.fail("U1 U2", "a step that nobody sent", f"{zone} {serial} {stamp}")
        if serial not in history.states:
            return
        self.counts["U2 loads replayed"] += 1
        floor = max((s for s, got in self.committed[zone].items() if got < max(exports)), default=0)
        loaded = history.states[serial] - {stamp}, history.rests[serial]
        if not any(
            floor <= s < serial and (state, history.rests[s]) == loaded
            for s, state in history.states.items()
        ):
            self.fail(
                "U1 U2 A3",
                "a load is no version since its export began",
                f"{zone} {serial} {stamp}",
            )

    def content(self, name, kind, stated, rcode, digest):
        """None if the model lacks a serial, False if the answer is wrong, or else its oddities and since when it was out of date."""
        if any(
            zone not in self.histories or serial not in self.histories[zone].states
            for zone, serial in stated.items()
        ):
            return None
        for code, records, read, odd in sorted(
            model.answers(self.histories, name, kind, stated), key=lambda each: len(each[3])
        ):
            if (code, wire.digest(records), read) == (rcode, digest, set(stated)):
                since = min(
                    self.replaced[z][1][bisect_right(self.replaced[z][0], s)]
                    if z in self.replaced
                    else NEVER
                    for z, s in stated.items()
                )
                return odd, since, records
        return False

    def answer(
        self, via, node, sent, got, name, kind, stated, rcode, digest, stale, ttl, awaiting=False
    ):
        island = node[:-2]

        def where():
            return f"{self.t(sent)} {via} {node} {name} {kind} rcode {rcode} {dict(stated)}"

        for zone, serial in stated:
            self.saw(island, zone, serial, sent, got, (via, node, name))
        if name in world.OVERRIDDEN and self.overridden(
            island, sent, got, name, kind, dict(stated), digest, where
        ):
            return
        if not stated:
            return self.fail("B10 D1", "an answer states no zone", where())
        key = name, kind, stated, rcode, digest
        if (verdict := self.verdicts.get(key, 0)) == 0:
            verdict = self.verdicts[key] = self.content(name, kind, dict(stated), rcode, digest)
        if verdict is None:
            self.counts["(answers at a serial that no transfer gave)"] += 1
            return
        self.counts["A1 answers by " + via] += 1
        if verdict is False:
            return self.fail(
                "A1 B11 B9",
                "an answer is not its serial's",
                f"{where()} may be {[a[:2] for a in model.answers(self.histories, name, kind, dict(stated))]}",
            )
        for oddity, zone in verdict[0]:
            if awaiting and oddity != "parent":
                self.counts["(K31 tickets with aliases alone)"] += 1
            elif oddity == "awaiting" or not self.lately(
                ("hide", "remove", "move"), got, zone=zone
            ):
                self.fail(
                    "A7 A8", f"{oddity}: a zone was passed over with no order", f"{where()} {zone}"
                )
            elif self.lately(("move",), got, zone=zone):
                self.fail(
                    "A8 O4",
                    "K20: the zone above denies a moving zone's name"
                    if oddity == "parent"
                    else "K35 K83: aliases alone, into a moving zone",
                    where(),
                )
        if stale:
            self.counts["S1 stale answers"] += 1
            if ttl > 30:
                self.fail("S1", "stale with a long TTL", where())
            if all(world.ZONES[zone][0] == island and zone != "move.earth." for zone, _ in stated):
                self.fail("S1 S2", "an own zone is stale", where())
        elif sent - verdict[1] > (world.BOUND_S + 1.5) * S and not self.during(
            ("move",), verdict[1], got, after=SPREAD, old=island
        ):
            self.fail(
                "S1 S2 B19",
                "out of date past the bound, and not marked",
                f"{where()} replaced at {self.t(verdict[1])}",
            )
        elif sent - verdict[1] > (world.BOUND_S + 1.5) * S:
            self.fail(
                "S1 S2 B19",
                "out of date past the bound at an old origin, and not marked",
                f"{where()} replaced at {self.t(verdict[1])}",
            )
        if name[0] == "s" and got < self.held.get((island, name), NEVER):
            self.held[island, name] = got

    def overridden(self, island, sent, got, name, kind, stated, digest, where):
        orders = [
            s
            for s in self.spans
            if s["what"] == "override"
            and s["name"] == name
            and island == "mars"
            and s["began"] < got
        ]
        settled = [s for s in orders if s["at"] < sent and not self.restores]
        allowed = {s["value"] for s in orders[max(0, len(settled) - 1) :]} | (
            set() if settled else {None}
        )
        if world.OVERRIDE in stated:
            self.counts["A9 overridden answers"] += 1
            if digest not in [wire.digest([(name, "A", value)]) for value in allowed if value]:
                self.fail("A9 O1", "an override that is not in force", where())
            return True
        if None not in allowed:
            self.fail("A9 O1", "an override is passed over", where())

    def pending(self, node, who, sent, got, name, kind, confirm, ticket):
        island = node[:-2]
        known = self.tickets[island, ticket]
        known["asked"].add((who, name, kind, confirm))
        known["shown"], known["last_shown"] = min(known["shown"], got), max(
            known["last_shown"], sent
        )
        if not confirm:
            self.missed[island][name] = max(sent, self.missed[island].get(name, 0))

    def read_udp(self):
        stamps = {}
        for island, replies in self.replies.items():
            nodes = self.begin["nodes"][island]
            sources = HOSTS if self.options["xdp"] and island == "mars" else SOURCES
            for (
                sent,
                got,
                question,
                digest,
                zones,
                ttl,
                rcode,
                error,
                _,
                node,
                source,
                flags,
                ticket,
            ) in REPLY.iter_unpack(replies):
                if rcode in (0, 3):
                    if (stated := stamps.get(zones)) is None:
                        stated = stamps[zones] = tuple(
                            (APEXES.get(crc), rank(APEXES.get(crc), serial))
                            for crc, serial in struct.iter_unpack("<II", zones)
                            if crc
                        )
                    self.answer(
                        "udp",
                        nodes[node],
                        sent,
                        got,
                        *self.questions[question],
                        stated,
                        rcode,
                        digest,
                        error != 255,
                        ttl,
                    )
                    if error not in (255, 19 if rcode else 3) or flags & 0x20:
                        self.fail(
                            "S1 D2",
                            "a wrong error or flag",
                            f"{self.t(sent)} {nodes[node]} {self.questions[question]} {rcode} {error} {flags}",
                        )
                elif error == 22:
                    self.pending(
                        nodes[node],
                        sources[source],
                        sent,
                        got,
                        *self.questions[question],
                        False,
                        ticket.hex(),
                    )
                else:
                    self.refusal(nodes[node], sent, got, self.questions[question][0], rcode, error)

    def refusal(self, node, sent, got, name, rcode, error):
        self.counts[f"(refusals with rcode {rcode} and error {error})"] += 1
        if error == 20 and self.lately(("move", "remove", "hide"), got, zone=world.zone_of(name)):
            self.fail(
                "B19 C19", "K83: a moving zone's name is refused", f"{self.t(sent)} {node} {name}"
            )
        elif (rcode, error) not in ((5, 14), (2, 0)):
            self.fail(
                "D6 B19",
                "an unexpected refusal",
                f"{self.t(sent)} {node} {name} rcode {rcode} error {error}",
            )
        elif (
            not self.during(NODE_FAULTS, sent, got, after=2 * S, island=node[:-2])
            and node[-1] != "4"
            and not self.during(("member",), 0, got)
        ):
            self.silence[node].append(sent)

    def read_tcp(self):
        for e in self.events["tcp"]:
            if e["rcode"] in (0, 3):
                stated = tuple((zone, rank(zone, serial)) for zone, serial in e["zones"].items())
                self.answer(
                    "tcp",
                    e["node"],
                    e["sent"],
                    e["got"],
                    e["name"],
                    e["type"],
                    stated,
                    e["rcode"],
                    wire.digest(e["records"]),
                    e["error"] != 255,
                    e["ttl"],
                )
            elif e["ticket"]:
                self.pending(
                    e["node"],
                    e["who"],
                    e["sent"],
                    e["got"],
                    e["name"],
                    e["type"],
                    False,
                    e["ticket"],
                )
            else:
                self.refusal(e["node"], e["sent"], e["got"], e["name"], e["rcode"], e["error"])

    def http_answer(self, via, e, body, name, kind):
        if body["status"] == "refused":
            return self.fail(
                "T8 B17",
                "a ticket for a name that has a zone is answered `refused`",
                f"{self.t(e['sent'])} {via} {e['node']} {body}",
            )
        fields = [record.split(None, 4) for record in body["records"]]
        stated = tuple((z["zone"], rank(z["zone"], z["serial"])) for z in body["zones"])
        self.answer(
            via,
            e["node"],
            e["sent"],
            e["got"],
            name,
            kind,
            stated,
            3 * (body["status"] == "nxdomain"),
            wire.digest((f[0], f[3], f[4]) for f in fields),
            body["stale"],
            max([int(f[1]) for f in fields], default=0),
            "awaiting" in body,
        )
        if (
            body["stale"] != any(z["stale"] for z in body["zones"])
            or body["stale"] != (body["age_s"] >= world.BOUND_S)
            and body["age_s"] != world.BOUND_S
        ):
            self.fail("S5", "stale and age disagree", f"{self.t(e['sent'])} {e['node']} {body}")
        if e.get("final"):
            final = {zone: self.newest[zone] for zone, _ in stated if zone in self.newest}
            if name not in world.OVERRIDDEN and not (
                (
                    verdict := self.content(
                        name,
                        kind,
                        final,
                        3 * (body["status"] == "nxdomain"),
                        wire.digest((f[0], f[3], f[4]) for f in fields),
                    )
                )
                and not verdict[0]
            ):
                self.fail("B5 T6 B14", "not current at the end", f"{e['node']} {name} {body}")
            self.counts["T6 names read at the end"] += 1

    def read_http(self):
        for e in self.events["ask"] + self.events["fetch"] + self.events["inbox"]:
            island, status, body = e["node"][:-2], e["status"], e["reply"]
            if (
                status not in (-1, 0, 200, 202, 404, 503, 507)
                and not (status == 409 and self.restores)
                and not (status == 429 and self.options["overload"])
            ):
                self.fail(
                    "D9",
                    "an unexpected status",
                    f"{self.t(e['sent'])} {e['kind']} {e['node']} {status} {body}",
                )
            elif e["kind"] == "ask" and status == 202:
                self.pending(
                    e["node"],
                    e["who"],
                    e["sent"],
                    e["got"],
                    e["name"],
                    e["type"],
                    e["confirm"],
                    body["ticket"],
                )
            elif e["kind"] == "ask" and status == 200:
                self.http_answer("http", e, body, e["name"], e["type"])
            elif e["kind"] == "ask" and status == 404:
                self.refusal(e["node"], e["sent"], e["got"], e["name"], 5, 20)
            elif e["kind"] == "fetch" and status in (200, 202, 404):
                known = self.tickets[island, e["ticket"]]
                self.counts["T2 tickets fetched"] += 1
                if status == 404:
                    known["unknown"] = e
                elif status == 202:
                    known["pending"] = max(known["pending"], e["sent"])
                    known["waits"].append(e["sent"])
                else:
                    known["answered"] = min(known["answered"], e["got"])
                    known["answers"].append(e["got"])
                    self.http_answer("ticket", e, body, body["name"], body["type"])
            elif e["kind"] == "inbox" and status == 200:
                for entry in body["answers"]:
                    known = self.tickets[island, entry["ticket"]]
                    known["answered"] = min(known["answered"], e["got"])
                    known["answers"].append(e["got"])
                    if entry["status"] == "pending":
                        known["pending"], known["reopened"] = (
                            max(known["pending"], e["sent"]),
                            entry["name"],
                        )
                    else:
                        self.http_answer("inbox", e, entry, entry["name"], entry["type"])

    def serials(self):
        for e in self.events["status"]:
            for zone, (serial, *_) in e["reply"]["zones"].items():
                if serial is not None:
                    self.saw(
                        e["node"][:-2] + " (status)",
                        zone,
                        rank(zone, serial),
                        e["sent"],
                        e["got"],
                        f"status at {e['node']}",
                    )
        for (island, zone), shown in self.seen.items():
            newer = NEVER, None, None
            for serial in sorted(shown, reverse=True):
                got, witness, sent, later = shown[serial]
                self.counts["A3 serials"] += 1
                if sent > newer[0]:
                    self.fail(
                        "A3 A4 B12",
                        "an older serial",
                        f"{island} {zone}: {newer[2]} at {self.t(newer[0])} by {newer[1]}, then {serial} at {self.t(sent)} by {later}",
                    )
                if got < newer[0]:
                    newer = got, witness, serial

    def hiding(self):
        for span in self.during(("hide",), 0, NEVER):
            zone = span["zone"]
            made = [
                s
                for e in self.events["update"]
                if e["zone"] == zone and e["sent"] > span["from"] and e["serial"]
                for s in [rank(zone, e["serial"])]
            ]
            self.counts["G13 hidings"] += 1
            for island in ("mars", "luna"):
                for serial, known in self.seen[island, zone].items():
                    if serial >= min(made, default=NEVER) and known[0] < span["to"]:
                        self.fail(
                            "G13",
                            "a change made while hidden reached another island",
                            f"{island} {zone} {serial} at {self.t(known[0])} by {known[1]}",
                        )

    def resuming(self):
        for span in self.restores:
            for (island, zone), shown in self.seen.items():
                if island == span["island"] and zone in span["zones"]:
                    self.counts["RESUME zones that waited"] += 1
                    for serial, (got, witness, *_) in shown.items():
                        if span["started"] < got < span["resumed"]:
                            self.fail(
                                "RESUME",
                                "an own zone was shown before resume",
                                f"{island} {zone} {serial} at {self.t(got)} by {witness}",
                            )

    def switches(self):
        for span in self.during(("switch",), 0, NEVER):
            island, began, ended = span["island"], span["began"], span["at"]
            if island not in world.WHOLE:
                continue
            if ended > self.begin["end"]:
                self.fail("-", "the harness failed", f"the load ended before {island} had switched")
            self.counts[f"SWITCH tickets open at {island}"] = sum(
                at == island and known["shown"] < ended and known["answered"] > began
                for (at, _), known in self.tickets.items()
                if known["pending"] > began
            )
            answers = sorted(
                got
                for _, got, _, _, _, _, rcode, *_ in REPLY.iter_unpack(self.replies[island])
                if rcode in (0, 3) and began < got < ended
            )
            gap = max(b - a for a, b in zip([began, *answers], [*answers, ended]))
            self.counts[f"SWITCH ms with no answer at {island}"] = gap // 1000
            if self.timed and gap > 5 * S:
                self.fail("SWITCH", "no answer for over 5 s", f"{island} {self.t(began)}")

    def waits_again(self, island, known):
        """A restore takes back the answers since its backup, and no others."""
        return any(
            wait > answer
            and not any(
                s["island"] == island
                and s["backup"] <= answer < s["started"]
                and wait > s["stopped"]
                for s in self.restores
            )
            for answer in known["answers"]
            for wait in known["waits"]
        )

    def inboxes(self):
        over, boxes, questions = self.events["over"][0]["at"], defaultdict(dict), defaultdict(list)
        for e in self.events["inbox"]:
            if e["status"] == 200:
                island, seqs = e["node"][:-2], [entry["seq"] for entry in e["reply"]["answers"]]
                life = sum(s["island"] == island and s["stopped"] < e["got"] for s in self.restores)
                if seqs != list(range(e["after"] + 1, e["after"] + 1 + len(seqs))):
                    self.fail(
                        "T3 R5",
                        "an inbox has a gap",
                        f"{self.t(e['sent'])} {e['node']} {e['who']} after {e['after']}: {seqs[:5]}",
                    )
                for entry in e["reply"]["answers"]:
                    known = self.tickets[island, entry["ticket"]]
                    known["places"].add((life, e["who"], entry["seq"]))
                    known["final" if e["sent"] > over else "followed"] = (
                        e["who"],
                        entry["name"],
                        entry["type"],
                    )
                    if (
                        boxes[island, life, e["who"]].setdefault(entry["seq"], entry["ticket"])
                        != entry["ticket"]
                    ):
                        self.fail(
                            "T3 B17",
                            "one seq has two tickets",
                            f"{self.t(e['sent'])} {e['node']} {e['who']} {entry['seq']}",
                        )
        followers = {
            (e["node"][:-2], e["who"])
            for e in self.events["inbox"]
            if e["sent"] < self.begin["end"]
        }
        for (island, ticket), known in self.tickets.items():
            where = f"{island} {ticket} {known['asked'] or known.get('final')} shown {self.t(known['shown'])}"
            restored = any(
                s["island"] == island and s["stopped"] > known["shown"] for s in self.restores
            )
            lost = self.lost_by_restore(island, known["shown"])
            self.counts["T3 tickets"] += 1
            if (
                len(known["asked"]) > 1
                or known["asked"]
                and "final" in known
                and known["final"] != next(iter(known["asked"]))[:3]
            ):
                self.fail("R5 G8 T3", "one ID for two questions, or in another's inbox", where)
            if "unknown" in known and not lost:
                self.fail(
                    "T2 B16 R11",
                    "a ticket is unknown",
                    f"{where}, at {known['unknown']['node']} {self.t(known['unknown']['sent'])}",
                )
            if len({place[0] for place in known["places"]}) < len(known["places"]):
                self.fail("T3 B17", "a ticket is in an inbox twice", f"{where} {known['places']}")
            if known["asked"] and "final" not in known and not lost:
                self.fail("T3 B16 B17", "a ticket never reached its inbox", where)
            if (
                "final" in known
                and (island, known["final"][0]) in followers
                and "followed" not in known
                and known["shown"] < self.begin["end"]
            ):
                self.fail(
                    "R5 T3",
                    "a reader that kept its place missed an answer"
                    + " whose ticket is older than a restore" * restored,
                    f"{where} {known['places']}",
                )
            if self.waits_again(island, known) or "reopened" in known:
                ordered = self.during(
                    (
                        "subscribe",
                        "drop",
                        "hide",
                        "move",
                        "remove",
                        "restore",
                        "override",
                        "refill",
                    ),
                    0,
                    known["pending"],
                )
                self.fail(
                    "T4 B17",
                    "K30: " * bool(ordered) + "an answered ticket is pending again",
                    f"{where} answered {self.t(known['answered'])} pending {self.t(known['pending'])}",
                )
            if known["last_shown"] > known["answered"] and not restored:
                self.counts["(answered tickets given out again as pending)"] += 1
            for question in known["asked"]:
                questions[island, question].append(known)
        for (island, question), given in questions.items():
            given.sort(key=lambda known: known["shown"])
            for first, second in zip(given, given[1:]):
                if (
                    first["pending"] > second["shown"]
                    and first["pending"] < first["answered"]
                    and not self.during(
                        ("subscribe", "drop", "hide", "move", "remove", "restore", "override"),
                        0,
                        first["pending"],
                    )
                ):
                    self.fail(
                        "T3",
                        "two tickets for one pending question",
                        f"{island} {question} {self.t(first['shown'])} {self.t(second['shown'])}",
                    )

    def keeping(self):
        for island, names in self.missed.items():
            for name, sent in names.items():
                zone = world.zone_of(name)
                ordered = self.during(
                    ("subscribe", "drop", "hide", "move", "remove"), 0, sent, zone=zone
                ) or self.during(("restore", "override"), 0, sent)
                if (
                    name[0] == "s"
                    and not ordered
                    and (
                        sent > self.held.get((island, name), NEVER)
                        or zone in world.WHOLE[island]
                        or world.ZONES[zone][0] == island
                    )
                ):
                    self.fail(
                        "T6 F12 B19",
                        "a held name misses with no order",
                        f"{self.t(sent)} {island} {name}",
                    )
        if not self.options["confirms"] and not self.during(
            ("subscribe", "drop", "preload", "hide", "move", "remove", "restore"), 0, NEVER
        ):
            aliased = {r[2] for e in self.events["update"] for r in e["add"] if r[1] == "CNAME"}
            for node, state in self.events["settle"][-1]["states"].items():
                asked = {
                    name
                    for (island, _), known in self.tickets.items()
                    if island == node[:-2]
                    for _, name, *_ in [*known["asked"], known.get("final", "  ")]
                } | aliased
                asked |= {f"last{n}.{zone}" for n in range(5) for zone in world.LIVE}
                names = sum(
                    world.zone_of(name) not in [*world.WHOLE[node[:-2]], None]
                    and world.ZONES[world.zone_of(name)][0] != node[:-2]
                    for name in asked
                )
                self.counts[f"T5 requests of {node[:-2]}, for {names} names"] = state[
                    "requests_sent"
                ]
                if state["requests_sent"] > names:
                    self.fail(
                        "T5 B18 B8",
                        "more requests than names",
                        f"{node}: {state['requests_sent']} for {names}",
                    )

    def health(self):
        for e in self.events["harness"]:
            self.fail("-", "the harness failed", e["error"])
        for e in self.events["died"]:
            self.fail(
                "N1 N6",
                "a gateway ended by itself",
                f"{e['node']} with {e['code']}, found at {self.t(e['at'])}",
            )
        for e in self.events["stuck"]:
            self.fail("N1 O1 B6 X8", "stuck", f"{self.t(e['at'])} {e['what']}")
        last = self.events["settle"][-1]
        if last["lacking"]:
            self.fail("B14 B17 F1", "the islands never agreed", str(last["lacking"]))
        alarms = Counter(
            (e["node"][:-2], a["kind"]) for e in self.events["status"] for a in e["reply"]["alarms"]
        )
        self.alarms = dict(alarms)
        for e in self.events["status"]:
            for a in e["reply"]["alarms"]:
                if a["kind"] in (
                    "astray",
                    "members-differ",
                    "entry-failed",
                    "entry-skipped",
                    "feed-rejected",
                    "zone-stopped",
                    "replica-repairing",
                    "bad-bundles",
                    "rolled-back",
                    "forked-history",
                    "older-serial",
                ):
                    self.fail(
                        "H3", f"the alarm {a['kind']}", f"{self.t(e['sent'])} {e['node']} {a}"
                    )
        for kind in {
            (node[:-2], a["kind"], a["cause"])
            for node, state in last["states"].items()
            for a in state["alarms"]
        }:
            self.fail(
                "H3",
                "K103: " * (kind[1] == "foreign-zone") + "an alarm is left at the end",
                str(kind),
            )
        for span in self.during(("cut",), 0, NEVER):
            for e in self.events["health"] + self.events["ask"]:
                if (
                    e["node"] == span["node"]
                    and span["from"] + S / 2 < e["sent"]
                    and e["got"] < span["to"]
                ):
                    self.counts["A5 H1 calls to a node that is cut off"] += 1
                    if e["status"] == 200:
                        self.fail(
                            "A5 H1",
                            "a node with no majority answers",
                            f"{self.t(e['sent'])} {e['node']} {e['kind']}",
                        )
        for node, times in self.silence.items():
            self.counts[f"(K79 refusals at {node} with no fault)"] = len(times)

    def times(self):
        """Always measured, but judged only if each gateway had cores of its own and the generator kept up."""
        local = [is_local(name) for name, _ in self.questions]
        windows, lags = defaultdict(lambda: [0, 0]), Counter()
        for due, latency, lag, question, *_ in LOOKUP.iter_unpack(
            (self.folder / "mars.lookups").read_bytes()
        ):
            lags[lag > 5000] += 1
            if local[question]:
                window = windows[(due - self.begin["at"]) // (10 * S)]
                window[0] += 1
                window[1] += not 0 <= latency <= 50_000
        self.late = [
            round(100 * late / count, 2)
            for _, (count, late) in sorted(windows.items())[: self.options["seconds"] // 10]
        ]
        self.timed = self.options["own_cores"] and lags[True] < 0.001 * lags.total()
        self.counts["(lookups at mars)"], self.counts["(of those, sent over 5 ms late)"] = (
            lags.total(),
            lags[True],
        )
        if not self.timed:
            return
        self.counts["A6 A10 windows of 10 s"] = len(self.late) - 1
        if max(self.late[1:]) > 1 and not self.options["overload"]:
            self.fail(
                "A6 A10 B15", "K89: over 1% of local lookups are late in 10 s", str(self.late)
            )
        answers = sorted(
            (got, node)
            for _, got, _, _, _, _, rcode, _, _, node, *_ in REPLY.iter_unpack(self.replies["mars"])
            if rcode in (0, 3)
        )
        for span in self.during(
            ("kill", "pause", "cut", "oneway"), 0, self.begin["end"] - 3 * S, island="mars"
        ):
            a, b, victim = (
                span["began"],
                min(span["undone"], self.begin["end"] - S),
                int(span["node"][-1]) - 1,
            )
            others = [got for got, node in answers if node != victim]
            # From the last answer before the window to the first after it, or its ends if none came.
            first, last = bisect_left(others, a - S // 10), bisect_left(others, b)
            gots = [a - S // 10] * (not first) + others[max(0, first - 1) : last + 1]
            gots += [b] * (last == len(others))
            silent = max((y - x for x, y in zip(gots, gots[1:])), default=0)
            slow = max(
                [
                    e["got"] - e["sent"]
                    for e in self.events["update"] + self.events["ask"]
                    if e["node"][:-2] == "mars"
                    and e["node"] != span["node"]
                    and a < e["sent"] < b
                    and e.get("how") != "large"
                ],
                default=0,
            )
            where = f"{self.t(a)} {span['what']} of {span['node']} (leader {span['leader']}, {span.get('pairs', '')})"
            self.counts["N2 faults timed"] += 1
            print(
                f"  {where}: silent for {silent / 1000:.0f} ms; slowest update or ticket {slow / 1000:.0f} ms"
            )
            if silent > 50_000 and span["what"] in ("kill", "pause"):
                self.fail(
                    "N2",
                    "the others are silent for over 50 ms",
                    f"{where}: {silent / 1000:.0f} ms",
                )
            if slow > S:
                self.fail(
                    "N2",
                    "K91: an update or ticket waits for over 1 s",
                    f"{where}: {slow / 1000:.0f} ms",
                )


def report(judge):
    print(
        "checked:",
        "; ".join(
            f"{what} {count:,}"
            for what, count in sorted(
                judge.counts.items(), key=lambda item: (item[0][0] == "(", item)
            )
        ),
    )
    print(
        "faults and orders:",
        dict(Counter(s["what"] for s in judge.spans)),
        "\nalarms:",
        judge.alarms,
    )
    print(
        f"percent of local lookups late in each 10 s ({'judged' if judge.timed else 'not judged'}):",
        judge.late,
    )
    for (promise, rule), cases in sorted(judge.found.items()):
        print(f"BROKEN {promise}: {rule} ({len(cases):,})")
        for case in dict.fromkeys([cases[0], cases[len(cases) // 2], cases[-1]]):
            print("      ", case[:600])
    known = sum(bool(re.match(r"K\d", rule)) for _, rule in judge.found)
    print(f"{len(judge.found)} rules broken, {known} of them by known bugs")
    return 2 if ("-", "the harness failed") in judge.found else 1 if judge.found else 0


if __name__ == "__main__":
    sys.exit(report(Judge(sys.argv[1])))
