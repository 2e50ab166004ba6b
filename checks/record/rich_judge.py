#!/usr/bin/python3
"""Judges a record of rich.py. Usage: rich_judge.py RECORD [CASES]"""
import itertools
import pickle
import re
import sys
from bisect import bisect_right
from collections import Counter, defaultdict
from functools import lru_cache
from pathlib import Path

import dns.rdata
import dns.rdatatype

import rich_model as M

S, NEVER = 10**6, 1 << 62
NODE = (
    "kill",
    "pause",
    "cut",
    "oneway",
    "killall",
    "two",
    "empty",
    "old",
    "returning",
    "term",
    "rollback",
    "restore",
)
BACK = ("rollback", "restore")
LOOSE = {*M.COME, *M.LOCAL, "h.earth."}
RCODES = {"ok": 0, "nodata": 0, "nxdomain": 3, "too_long": 6, "referral": 0}
DAMAGE = (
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
    "zone-unsound",
    "bad-letter",
)


def rank(zone, serial):
    return (serial - M.ZONES[zone][2] + 1000) % 2**32


@lru_cache(1 << 17)
def from_text(line):
    owner, ttl, _, kind, data = line.split(None, 4)
    return (
        owner,
        int(dns.rdatatype.from_text(kind)),
        int(ttl),
        dns.rdata.from_text(1, kind, data).to_wire(),
    )


def show(records):
    return sorted(
        f"{o} {t} {dns.rdatatype.to_text(k)} {dns.rdata.from_wire(1, k, d, 0, len(d)).to_text()[:44]}"
        for o, k, t, d in records
    )


class Judge:
    def __init__(self, folder, forge=None):
        self.events, self.found, self.counts = defaultdict(list), defaultdict(list), Counter()
        with open(Path(folder) / "events.pickle", "rb") as file:
            while file.peek(1):
                event = pickle.load(file)
                self.events[event["kind"]].append(event)
        if forge:
            forge(self.events)
        self.begin, self.spans = self.events["begin"][0], self.events["span"]
        self.options, self.versions, self.verdicts = self.begin["options"], defaultdict(dict), {}
        self.by_kind = defaultdict(list)
        for span in self.spans:
            self.by_kind[span["what"]].append(span)
        self.seen, self.held, self.missed, self.passed = (
            defaultdict(dict),
            defaultdict(list),
            defaultdict(list),
            defaultdict(list),
        )
        self.tickets = defaultdict(
            lambda: {"asked": set(), "shown": NEVER, "waits": [], "answers": [], "places": set()}
        )
        self.marks, self.used = {}, defaultdict(dict)
        for e in self.events["version"]:
            self.versions[e["zone"], e["serial"]].setdefault(e["mark"], e["records"])
            self.marks[e["zone"], e["mark"]] = e["records"]
        self.last = {e["zone"]: e for e in self.events["last"]}
        for step in (
            self.updates,
            self.transfers,
            self.read_dns,
            self.read_http,
            self.serials,
            self.inboxes,
            self.keeping,
            self.limited_keys,
            self.hubs,
            self.related_names,
            self.health,
            self.coverage,
        ):
            step()

    def t(self, time):
        return f"{(time - self.begin['at']) / S:.3f}"

    def fail(self, promise, rule, text):
        self.found[promise, rule].append(text)

    def during(self, kinds, a, b, after=0, **where):
        return [
            s
            for kind in kinds
            for s in self.by_kind[kind]
            if s["began"] <= b
            and a <= s["at"] + after
            and all(s.get(k) == v for k, v in where.items())
        ]

    def saw(self, island, zone, serial, sent, got, witness):
        known = self.seen[island, zone].setdefault(rank(zone, serial), [NEVER, None, []])
        if got < known[0]:
            known[:2] = got, witness
        known[2].append((sent, got, witness))

    @lru_cache(1 << 13)
    def choices(self, zone, serial):
        """The versions that a writer made for this serial. After a restore's leap, any that it had made before."""
        made = self.versions.get((zone, serial))
        if made is None and rank(zone, serial) > 10**7 and not M.ZONES[zone][1]:
            made = {
                mark: frozenset({r for r in records if r[1] != M.SOA} | {M.soa(zone, serial)})
                for (z, mark), records in self.marks.items()
                if z == zone
            }
        return [(mark, M.Version(zone, records)) for mark, records in (made or {}).items()]

    def updates(self):
        self.saved = defaultdict(list)
        for e in self.events["update"]:
            self.counts[f"updates with rcode {e['rcode']}"] += 1
            if e["rcode"] == 0:
                self.saw(
                    e["node"][:-2],
                    e["zone"],
                    e["serial"],
                    e["sent"] if e["tries"] == 1 else 0,
                    e["got"],
                    f"acknowledgement at {e['node']}",
                )
                self.saved[e["zone"]].append((rank(e["zone"], e["serial"]), e["got"]))
            elif e["rcode"] not in (None, 2, 8) and not self.during(
                ("move", *BACK), e["sent"], e["got"], 3 * S
            ):
                self.fail(
                    "U5",
                    "a sound update is refused",
                    f"{self.t(e['sent'])} {e['node']} {e['zone']} {e['rcode']} {e['reply'][:200]}",
                )
        for each in self.saved.values():
            each.sort()
        for e in self.events["surprise"] + [
            e | {"found": (e["serial"], e["mark"])}
            for e in self.last.values()
            if e["had"] != (e["serial"], e["mark"])
        ]:
            if not self.during(BACK, 0, e["at"], island=e["island"]):
                self.fail(
                    "U1 U3 B13",
                    "the origin has another version than the last one saved",
                    f"{self.t(e['at'])} {e}",
                )

    def transfers(self):
        for e in self.events["transfer"]:
            zone, records, where = (
                e["zone"],
                e["records"],
                f"{self.t(e['sent'])} {e['node']} {e['zone']} since {e['since']}",
            )
            serial, island = M.serial_of(records[0]), e["node"][:-2]
            self.saw(island, zone, serial, e["sent"], e["got"], f"transfer at {e['node']}")
            self.counts["X4 transfers"] += 1
            if zone in M.LOCAL and island != "mars":
                self.fail("E21", "a local zone is transferred elsewhere", where)
            if len(records) > 1 and records[1][1] != M.SOA:
                if frozenset(records) not in [v.records for _, v in self.choices(zone, serial)]:
                    self.fail(
                        "X4 A2",
                        "a whole transfer is not its serial's",
                        f"{where} at {serial} {[show(v.records ^ set(records))[:6] for _, v in self.choices(zone, serial)][:1]}",
                    )
                if e["since"] is not None and not self.may_skip(island, zone, e["since"], e["got"]):
                    self.fail("F1 F2 B14", "history is missing with no order", where)
                continue
            cuts = [n for n, r in enumerate(records) if n and r[1] == M.SOA]
            for a, b, c in zip(cuts[::2], cuts[1::2], cuts[2::2]):
                before, after = M.serial_of(records[a]), M.serial_of(records[b])
                self.counts["F1 steps"] += 1
                if (after - before) % 2**32 != 1 and not self.during(BACK, 0, e["got"]):
                    self.fail("F1 B14", "a serial is skipped", f"{where} {before}>{after}")
                elif not any(
                    (x.records - set(records[a:b])) | set(records[b:c]) == y.records
                    and set(records[a:b]) <= x.records
                    for _, x in self.choices(zone, before)
                    for _, y in self.choices(zone, after)
                ):
                    self.fail(
                        "F1 X4 U2",
                        "a step is not the transaction sent",
                        f"{where} {before}>{after}",
                    )

    def may_skip(self, island, zone, since, got):
        """Only an order of this island, or of the zone's origin, that was not over long before that serial was made."""
        made = (
            min(
                (
                    e["at"]
                    for e in self.events["version"]
                    if (e["zone"], e["serial"]) == (zone, since)
                ),
                default=0,
            )
            - 30 * S
        )
        if M.ZONES[zone][1] and self.during(BACK, 0, got, island=M.ZONES[zone][0]):
            return True  # X21: after `rewind` a serial may have stood for other records
        behind = ["luna"] if island == self.options["hub"] else []
        return (
            any(
                s["island"] in (island, *behind)
                for s in self.during(("subscribe", "unsubscribe"), made, got, zone=zone)
            )
            or self.during(("refill",), made, got, zone=zone, island=island)
            or self.during(("hide", "move", "remove"), made, got, zone=zone)
            or self.during(BACK, made, got)
        )

    def content(
        self, island, name, kind, rd, do, stated, stale, status, answer, authority, additional
    ):
        """Gives (fault, outcome, marks). `status` is an rcode, or HTTP's word. `additional` is None for HTTP."""
        if missing := [
            pair for pair in stated if pair[0] not in M.ZONES or not self.choices(*pair)
        ]:
            return ("a serial that nobody made", str(missing)), None, None
        visible, nearest = set(M.ZONES) - set(M.LOCAL if island != "mars" else ()), None

        def capped(records, signed=do):
            return {
                (o, k, min(t, 30) if stale else t, d)
                for o, k, t, d in records
                if signed or k not in (M.RRSIG, M.NSEC, M.NSEC3)
            }

        fits = []
        for chosen in itertools.islice(
            itertools.product(*(self.choices(*pair) for pair in stated)), 3000
        ):
            versions = {v.zone: v for _, v in chosen}
            for out in M.resolve(name, kind, rd, versions, LOOSE, visible):
                word, records, above, proofs, glue, read, chain, odd = out
                rcode = 2 if word == "referral" and rd else RCODES.get(word)
                if (word if additional is None else rcode) != status:
                    continue
                proofs = capped(proofs) if do else set()
                if set(answer) != capped(records) or read != set(versions):
                    nearest = nearest or (
                        "an answer is not its serial's",
                        f"should be {word} {show(capped(records))} from {sorted(read)}",
                    )
                elif len(answer) != len(set(answer)):
                    nearest = "a record is given twice", ""
                elif additional is None:
                    if word == "referral" and set(authority) != capped(above):
                        nearest = "a wrong authority section", f"should be {show(above)}"
                    else:
                        fits.append((out, {v.zone: mark for mark, v in chosen}))
                elif lacking := (capped(above) | proofs) - set(authority):
                    only = all(r[1] == M.RRSIG and r[3][:2] == b"\0\6" for r in lacking)
                    nearest = (
                        "a denial lacks its SOA's signature"
                        if only
                        else "a proof or the authority is lacking",
                        f"lacks {show(lacking)}",
                    )
                elif alien := (set(authority) | set(additional)) - capped(
                    r for v in versions.values() for r in v.records
                ):
                    nearest = "a proof or glue of another serial", f"has {show(alien)}"
                elif lacking := {r for r in capped(glue) if M.within(r[0], above[0][0])} - set(
                    additional
                ):
                    nearest = "glue is lacking", f"lacks {show(lacking)}"
                else:
                    fits.append((out, {v.zone: mark for mark, v in chosen}))
        if fits:
            out, marks = min(fits, key=lambda each: len(each[0][-1]))
            return None, out, {zone: {m[zone] for _, m in fits} for zone in marks}
        first = {z: self.choices(z, s)[0][1] for z, s in stated}
        return (
            nearest
            or (
                "an answer is not its serial's",
                f"may be {[(o[0], show(o[1])) for o in M.resolve(name, kind, rd, first, LOOSE, visible) if o[0] != 'incomplete'][:2]}",
            ),
            None,
            None,
        )

    def answer(self, via, node, sent, got, key, final=False):
        island, (name, kind, rd, do, stated, stale, status, answer, authority, _) = node[:-2], key

        def where():
            return f"{self.t(sent)} {via} {node} {name} {dns.rdatatype.to_text(kind)} rd={rd} do={do} {status} {dict(stated)} {show(answer)}"

        if not stated:
            return self.fail("B10 D1", "an answer states no zone", where())
        if (verdict := self.verdicts.get((island, key))) is None:
            verdict = self.verdicts[island, key] = self.content(island, *key)
        fault, out, marks = verdict
        self.counts["A1 answers by " + via] += 1
        for zone, serial in stated:
            if zone in M.ZONES:
                self.saw(island, zone, serial, sent, got, (via, node, name))
        if fault:
            return self.fail(
                "A1 B11 K1-K4", fault[0], f"{where()} {fault[1]} authority {show(authority)}"
            )
        for zone, serial in stated:
            if len(self.choices(zone, serial)) > 1:
                self.used[island, zone, serial].setdefault(frozenset(marks[zone]), (got, where()))
        signed = do and any(M.ZONES[z][1] for z, _ in stated)
        self.counts[f"A1 {out[0]}" + " with proofs" * signed] += 1
        self.counts["D3 answers from several zones"] += len(stated) > 1
        self.counts["D2 answers with a DNAME"] += any(r[1] == M.DNAME for r in answer)
        self.counts["E21 answers from local zones"] += any(z in M.LOCAL for z, _ in stated)
        for zone in out[-1]:
            self.passed[island, zone].append((sent, got, where))
        if out[0] != "incomplete" and rd and kind != M.DS and not out[-1]:
            self.held[island, name].append(got)
        if stale:
            self.counts["S1 stale answers"] += 1
            if all(M.ZONES[z][0] == island and z != "mv.earth." for z, _ in stated):
                self.fail("S1 S2", "an own zone is stale", where())
        else:
            for zone, serial in stated:
                later = self.saved[zone][
                    bisect_right(self.saved[zone], (rank(zone, serial), NEVER)) :
                ][:1]
                if (
                    later
                    and sent - later[0][1] > (M.BOUND_S + 1.5) * S
                    and not self.during(
                        BACK if M.ZONES[zone][1] else BACK[:1], 0, got, island=M.ZONES[zone][0]
                    )
                    and not self.during(("move",), later[0][1], got, 40 * S, zone=zone)
                ):
                    self.fail(
                        "S1 S2 B19",
                        "out of date past the bound, and not marked",
                        f"{where()} {zone} replaced at {self.t(later[0][1])}",
                    )
        if final and (
            any(z in self.last and s != self.last[z]["serial"] for z, s in stated)
            or any(z in self.last for z in out[-1])
        ):
            self.fail(
                "B5 T6 B14",
                "not current at the end",
                f"{where()} {out[-1]} {[self.last.get(z, {}).get('serial') for z, _ in stated]}",
            )
        return out

    def pending(self, node, who, sent, got, name, kind, confirm, ticket):
        known = self.tickets[node[:-2], ticket]
        known["asked"].add((who, name, kind, confirm))
        known["shown"] = min(known["shown"], got)
        known.setdefault("given", []).append((sent, got))
        if kind == M.CNAME and not confirm:  # this type follows no alias
            self.missed[node[:-2], name].append(sent)

    def refusal(self, via, node, sent, got, name, rcode, error):
        self.counts[f"(refusals with rcode {rcode} and error {error and error[0]})"] += 1
        where = f"{self.t(sent)} {via} {node} {name} rcode {rcode} {error} after {(got - sent) // 1000} ms"
        if name.endswith("lan.") and rcode == 5 and (not error or error[0] == 20):
            if node[:-2] == "mars" and error:
                self.passed["mars", "lan."].append((sent, got, lambda: where))
        elif rcode not in (2, 5) or error and error[0] not in (0, 14):
            self.fail("D6 B19 A8", "an unexpected refusal", where)
        elif not self.during(NODE, sent, got, 2 * S, island=node[:-2]):
            self.fail("A6 T1 C14", "(counted) a refusal while no fault strikes", where)

    @lru_cache(1 << 17)
    def read_reply(self, query, reply):
        query, reply = b"\0\0" + query, b"\0\0" + reply
        name, at = M.read_name(query, 12)
        kind, rd, edns = (
            int.from_bytes(query[at : at + 2], "big"),
            bool(query[2] & 1),
            bool(query[11]),
        )
        do = edns and bool(query[at + 11] & 0x80)
        flags, (answer, authority, additional) = M.parse(reply)
        options = [o for r in additional if r[1] == M.OPT for o in M.options(r)]
        errors = [
            (int.from_bytes(d[:2], "big"), d[2:].decode()) for code, d in options if code == 15
        ]
        notes = [r for r in additional if r[1] == M.TXT]
        additional = tuple(r for r in additional if r[1] not in (M.OPT, M.TXT))
        words = " ".join([e[1] for e in errors] + [r[3][1:].decode() for r in notes])
        stated = tuple(
            sorted(
                {
                    (r[0], M.serial_of(r))
                    for r in (*answer, *authority, *additional)
                    if r[1] == M.SOA
                }
            )
        )
        bad = (
            reply[12 : at + 4] != query[12 : at + 4]
            and "the question is not echoed"
            or flags & 0x20
            and "AD is set"
        )
        if (
            edns
            and query.endswith(b"\0\x13\0\0")
            and stated
            and options
            and not any(
                code == 19 and int.from_bytes(d[2:], "big") in dict(stated).values()
                for code, d in options
            )
        ):
            bad = "no ZONEVERSION"
        ticket = re.search(r"pending ticket=(\w+)", words)
        return (
            (
                name,
                kind,
                rd,
                do,
                stated,
                "stale age" in words,
                flags & 15,
                tuple(answer),
                tuple(authority),
                additional,
            ),
            flags,
            ticket and ticket[1],
            errors,
            bad,
            edns,
        )

    def read_dns(self):
        for e in self.events["dns"]:
            for via, node, who, sent, got, query, reply in e["batch"]:
                key, flags, ticket, errors, bad, edns = self.read_reply(query[2:], reply[2:])
                if bad or via == "udp" and len(reply) > (1232 if edns else 512):
                    self.fail(
                        "D1 D2 D5",
                        bad or "a UDP reply is too long",
                        f"{self.t(sent)} {via} {node} {key[:5]}",
                    )
                if flags & 0x200:
                    self.counts["(truncated)"] += 1
                    if via != "udp":
                        self.fail("D5", "TC on a stream", f"{self.t(sent)} {via} {node} {key[:5]}")
                elif ticket:
                    self.pending(node, who, sent, got, *key[:2], False, ticket)
                    if got - sent > (self.options["wait"] + 1.5) * S and not self.during(
                        NODE, sent, got, 2 * S, island=node[:-2]
                    ):
                        self.fail(
                            "T1 T15",
                            "(counted) a late ticket while no fault strikes",
                            f"{self.t(sent)} {via} {node} {key[0]} {(got - sent) // 1000} ms",
                        )
                elif key[6] in (0, 3, 6) or key[4]:
                    self.answer(via, node, sent, got, key)
                else:
                    self.refusal(
                        via, node, sent, got, key[0], key[6], errors[0] if errors else None
                    )
        for e in self.events["doh"]:
            if e["status"] not in (-1, 0, 503):
                self.fail(
                    "D9", "an unexpected status of DNS over HTTPS", f"{self.t(e['sent'])} {e}"
                )

    def http_answer(self, via, e, body, name, kind):
        island, where = e["node"][:-2], f"{self.t(e['sent'])} {via} {e['node']} {body}"
        if body["status"] == "refused":
            if not name.endswith("lan."):
                self.fail("T8 B17", "a ticket for a name that has a zone reads `refused`", where)
            return
        if body["status"] == "incomplete" and not body.get("zones"):
            return self.fail("T26", "(counted) an entry is given without its own name", where)
        stated = tuple(sorted((z["zone"], z["serial"]) for z in body["zones"]))
        key = (
            name,
            kind,
            True,
            False,
            stated,
            body["stale"],
            body["status"],
            tuple(map(from_text, body["records"])),
            tuple(map(from_text, body.get("authority", []))),
            None,
        )
        out = self.answer(via, e["node"], e["sent"], e["got"], key, e.get("final"))
        if (
            body["stale"] != any(z["stale"] for z in body["zones"])
            or body["stale"] != (body["age_s"] >= M.BOUND_S)
            and body["age_s"] != M.BOUND_S
        ):
            self.fail("S5", "stale and age disagree", where)
        if body["status"] == "incomplete":
            if via == "http":
                self.fail("T1", "a lookup is incomplete", where)
            elif e.get("final"):
                self.fail(
                    "T4 T7 B17",
                    "a ticket is still incomplete at the end, long after it was read",
                    where,
                )
            elif out:
                self.tickets[island, body["ticket"]].setdefault("incomplete", []).append(
                    (e["got"], stated, out, where)
                )

    def read_http(self):
        for e in self.events["ask"] + self.events["fetch"] + self.events["inbox"]:
            island, status, body = e["node"][:-2], e["status"], e["reply"]
            if status not in (-1, 0, 200, 202, 404, 503) and not (
                status == 409 and self.during(BACK, 0, e["got"], island=island)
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
            elif e["kind"] == "ask" and status in (404, 503):
                self.refusal(
                    "http",
                    e["node"],
                    e["sent"],
                    e["got"],
                    e["name"],
                    5,
                    (20, "") if status == 404 else (14, body),
                )
            elif e["kind"] == "fetch" and status in (200, 202, 404, 503):
                known = self.tickets[island, e["ticket"]]
                self.counts[f"T2 tickets fetched with {status}"] += 1
                if status == 404:
                    known["unknown"] = e
                elif status == 202:
                    known["waits"].append(e["sent"])
                elif status == 200:
                    known["answers"].append(e["got"])
                    self.http_answer(
                        "ticket",
                        e,
                        body | {"ticket": e["ticket"]},
                        body["name"],
                        dns.rdatatype.from_text(body["type"]),
                    )
            elif e["kind"] == "inbox" and status == 200:
                for entry in body["answers"]:
                    self.tickets[island, entry["ticket"]]["answers"].append(e["got"])
                    self.http_answer(
                        "inbox", e, entry, entry["name"], dns.rdatatype.from_text(entry["type"])
                    )

    def serials(self):
        for (island, zone), shown in self.seen.items():
            # The operator gives `rewind` for an own signed zone after a restore, and the limits except local zones.
            every = M.ZONES[zone][0] == island and (M.ZONES[zone][1] or zone in M.LOCAL)
            backs = sorted(
                stop
                for s in self.during(BACK, 0, NEVER, island=island)
                for stop in s.get("stops", [])[: None if every else -1]
            )
            newer = (
                {}
            )  # an island's own rollback cannot keep its serials, so each of its lives is judged alone
            for serial in sorted(shown, reverse=True):
                self.counts["A3 serials"] += 1
                for sent, got, witness in shown[serial][2]:
                    first = newer.get(bisect_right(backs, sent))
                    if first and sent > first[0]:
                        self.fail(
                            "A3 A4 B12",
                            "an older serial",
                            f"{island} {zone}: rank {first[2]} at {self.t(first[0])} by {first[1]}, then {serial} at {self.t(sent)} by {witness}",
                        )
                        break
                for sent, got, witness in shown[serial][2]:
                    life = bisect_right(backs, got)
                    if life not in newer or got < newer[life][0]:
                        newer[life] = got, witness, serial
        for (island, zone, serial), uses in self.used.items():
            if not frozenset.intersection(*uses) and not self.during(BACK, 0, NEVER, island=island):
                self.fail(
                    "A1 A4 B11",
                    "one serial has two contents at one island",
                    f"{island} {zone} {serial} {[w for _, w in uses.values()][:3]}",
                )
        for span in self.during(("hide",), 0, NEVER):
            made = [
                rank("h.earth.", e["serial"])
                for e in self.events["version"]
                if e["zone"] == "h.earth." and e["at"] > span["from"] and "before" in e
            ]
            for island in ("mars", "luna"):
                for serial, known in self.seen[island, "h.earth."].items():
                    if (
                        serial >= min(made, default=NEVER)
                        and known[0] < span["to"]
                        and not self.during(BACK, 0, span["to"])
                    ):
                        self.fail(
                            "G13",
                            "a change made while hidden reached another island",
                            f"{island} {serial} at {self.t(known[0])} by {known[1]}",
                        )
        for (island, zone), cases in self.passed.items():
            # The zone above may answer for a zone that comes and goes, but not once the island has shown a version of its present life.
            gone = sorted(
                s["began"]
                for s in self.during(("remove", "hide"), 0, NEVER, zone=zone)
                + self.during(BACK, 0, NEVER)
            )
            made = {
                rank(zone, e["serial"]): e["at"]
                for e in self.events["version"][::-1]
                if e["zone"] == zone
            }
            for sent, got, where in cases:
                since = max([time for time in gone if time < got], default=0)
                until = max(
                    [
                        s["at"]
                        for s in self.during(("remove", "hide", *BACK), 0, got)
                        if s["began"] == since
                    ],
                    default=0,
                )
                sure = [
                    r
                    for r, known in self.seen[island, zone].items()
                    if known[0] < sent and made.get(r, 0) > until
                ]
                if sure or not since and zone not in M.LOCAL:
                    self.fail(
                        "A7 A8",
                        "a zone that is there is passed over",
                        f"{where()} {zone}, shown at ranks {sure[:3]}",
                    )

    def inboxes(self):
        boxes, questions = defaultdict(dict), defaultdict(list)
        for e in self.events["inbox"]:
            if e["status"] == 200:
                island, seqs = e["node"][:-2], [a["seq"] for a in e["reply"]["answers"]]
                life = sum(
                    stop < e["got"]
                    for s in self.during(BACK, 0, NEVER, island=island)
                    for stop in s.get("stops", [])
                )
                if seqs != list(range(e["after"] + 1, e["after"] + 1 + len(seqs))):
                    self.fail(
                        "T3 R5",
                        "an inbox has a gap",
                        f"{self.t(e['sent'])} {e['node']} {e['who']} after {e['after']}: {seqs[:5]}",
                    )
                for entry in e["reply"]["answers"]:
                    known = self.tickets[island, entry["ticket"]]
                    known["places"].add((life, e["who"], entry["seq"]))
                    if e["final"]:
                        known["final"] = (
                            e["who"],
                            entry["name"],
                            dns.rdatatype.from_text(entry["type"]),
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
        for (island, ticket), known in self.tickets.items():
            where = f"{island} {ticket} {known['asked'] or known.get('final')} shown {self.t(known['shown'])}"
            back = self.during(BACK, known["shown"], NEVER, island=island)
            lost = any(s["began"] <= known["shown"] for s in back)
            self.counts["T3 tickets"] += 1
            if (
                len(known["asked"]) > 1
                or known["asked"]
                and known.get("final", (asked := next(iter(known["asked"]))[:3])) != asked
            ):
                self.fail("R5 G8 T3", "one ID for two questions, or in another's inbox", where)
            if "unknown" in known and not lost:
                self.fail(
                    "T2 B16",
                    "a ticket is unknown",
                    f"{where}, at {known['unknown']['node']} {self.t(known['unknown']['sent'])}",
                )
            if len({place[0] for place in known["places"]}) < len(known["places"]):
                self.fail("T3 B17", "a ticket is in an inbox twice", f"{where} {known['places']}")
            if known["asked"] and "final" not in known and not lost:
                self.fail("T3 B16 B17", "a ticket never reached its inbox", where)
            answered = min(known["answers"], default=NEVER)
            if max(known["waits"], default=0) > answered and not back:
                self.fail(
                    "T4 B17",
                    "an answered ticket is pending again",
                    f"{where} answered {self.t(answered)} pending {self.t(max(known['waits']))}",
                )
            if not back and any(sent > answered for sent, _ in known.get("given", [])):
                self.fail(
                    "T3 B17",
                    "an answered ticket is given out for a new miss",
                    f"{where} answered {self.t(answered)} given {self.t(max(known['given'])[0])}",
                )
            for got, stated, out, text in known.get("incomplete", [])[:1]:
                self.counts["T4 tickets that read incomplete"] += 1
                if known["asked"] and not self.moved(island, known["shown"], got, stated, out):
                    self.fail(
                        "T7",
                        "a ticket is incomplete though no alias moved and nothing was ordered",
                        f"{where} {text}",
                    )
            for question in known["asked"]:
                questions[island, question].append(known)
        for (island, question), given in questions.items():
            given.sort(key=lambda known: known["shown"])
            for first, second in zip(given, given[1:]):
                if max(first["waits"] + [sent for sent, _ in first["given"]]) > second[
                    "shown"
                ] and not self.during(BACK, 0, NEVER, island=island):
                    self.fail(
                        "T3",
                        "two tickets for one pending question",
                        f"{island} {question} {self.t(first['shown'])} {self.t(second['shown'])} first pending at {self.t(max(first['waits'], default=0))}, given at {self.t(max(first['given'])[0])}",
                    )

    def ordered(self, island, name, a, b):
        """Whether an order may have let this name go. An order at the origin may take until b to arrive."""
        return any(
            M.within(name, s["zone"])
            for s in self.during(("drop",), a, b, 30 * S, island=island)
            + self.during(("unsubscribe",), a, b, 60 * S)
            + self.during(("refill",), a, b, 60 * S, island=island)
            * (island == self.options["hub"])  # those behind it then go round it
            + self.during(("hide", "move", "add", "remove"), a, b, 60 * S)
        ) or self.during(BACK, a, b, 60 * S)

    def moved(self, island, shown, got, stated, out):
        if any(self.ordered(island, name, shown, got) for name in out[6]):
            return True
        for zone, serial in stated:
            earlier = [
                r for r, known in self.seen[island, zone].items() if known[0] < shown - 5 * S
            ]
            for back in range(
                rank(zone, serial) - max(earlier, default=rank(zone, M.ZONES[zone][2])) + 1
            ):
                for _, v in self.choices(zone, (serial - back) % 2**32):
                    now = self.choices(zone, serial)[0][1]
                    if any(
                        v.find(n) != now.find(n)
                        or [v.set(v.find(n)[1], k) for k in (M.CNAME, M.DNAME)]
                        != [now.set(v.find(n)[1], k) for k in (M.CNAME, M.DNAME)]
                        or {r[1] for r in v.at.get(v.find(n)[1], ())}
                        != {r[1] for r in now.at.get(v.find(n)[1], ())}
                        for n in out[6][:-1]
                        if M.within(n, zone)
                    ):
                        return True

    def is_behind_hide(self, island, name, sent):
        """A `hide` under a wildcard gives the hidden names to the zone above. Until a replica has that
        version, it denies nothing in that zone. If it is whole, it gives no wildcard's answer either.
        """
        zone = "earth."
        if island == "earth" or next(up for up in M.above(name) if up in M.ZONES) != zone:
            return False
        made = [e for e in self.events["version"] if e["zone"] == zone]
        saved = dict(self.saved[zone])
        shown = max(
            (r for r, known in self.seen[island, zone].items() if known[0] < sent), default=0
        )
        whole = zone in M.WHOLE[island] or self.during(
            ("subscribe",), 0, sent, zone=zone, island=island
        )

        def finds(e, name):
            return M.Version(zone, e["records"]).find(name)[0]

        # A version may be the origin's from when it was made until the next is known to be saved.
        seams = [
            rank(zone, e["serial"])
            for e in made
            if self.during(
                ("hide",), e["at"], min(sent, saved.get(rank(zone, e["serial"]) + 1, NEVER))
            )
            and e["at"] < sent
            and finds(e, "h.earth.") == "wild"
        ]
        return any(
            shown <= rank(zone, e["serial"]) < max(seams, default=0)
            and finds(e, name) in ["absent"] + ["wild"] * bool(whole)
            for e in made
        )

    def limited_keys(self):
        self.counts["G updates saved with a limited key"] = sum(
            e["rcode"] == 0 and e["limited"] for e in self.events["update"]
        )
        for e in self.events["overstep"]:
            where = f"{self.t(e['sent'])} {e['node']} {e['zone']} {e['how']} {e['code']} {e['had']} {e['found']}"
            self.counts[f"G forbidden updates with {e['how']} and {e['code']}"] += 1
            saved, refused, silent = (
                (0, 5, (None, 2)) if e["how"] == "key" else (200, 403, (-1, 0, 503))
            )
            unsettled = self.during(("move", *BACK), e["sent"], e["at"], 3 * S) or self.during(
                BACK, 0, e["at"], island=e["node"][:-2]
            )
            if e["code"] == saved or e["found"] not in (None, e["had"]) and not unsettled:
                self.fail("G", "a limited key has changed what it may not", where)
            elif e["code"] not in (refused, *silent) and not unsettled:
                self.fail("G D9", "a forbidden update is not refused as such", where)

    def hubs(self):
        for s in self.by_kind["hub"]:
            self.counts["HUB misses answered while their origin was cut off"] += (
                s["missed"] and s["answered"]
            )
            left = self.during(
                ("unsubscribe", "refill"),
                s["began"],
                s["at"],
                60 * S,
                island=s["hub"],
                zone=s["zone"],
            )
            if (
                not s["answered"]
                and not left
                and not self.during(BACK, s["began"], s["at"], 60 * S)
            ):
                self.fail(
                    "HUB",
                    "a hub that holds the zone leaves a miss unanswered",
                    f"{self.t(s['began'])} {s}",
                )

    def related_names(self):
        for s in self.by_kind["mail"]:
            self.counts["RELATED misses that brought their names"] += (
                s["missed"] and not s["lacking"]
            )
            if (
                s["missed"]
                and s["lacking"]
                and not self.ordered(s["island"], s["domain"], s["began"], s["at"])
            ):
                self.fail(
                    "RELATED",
                    "a miss does not bring its related names",
                    f"{self.t(s['began'])} {s}",
                )

    def keeping(self):
        for (island, name), times in self.missed.items():
            held = sorted(self.held.get((island, name), []))
            for sent in times:
                before = held[: bisect_right(held, sent)]
                if not before or self.ordered(island, name, before[-1], sent):
                    continue
                if self.is_behind_hide(island, name, sent):
                    self.counts["(held denials that missed behind a hide)"] += 1
                else:
                    self.fail(
                        "T6 F12 B19",
                        "a held name misses with no order",
                        f"{self.t(sent)} {island} {name}, answered at {self.t(before[-1])}",
                    )
                    break

    def health(self):
        for e in self.events["harness"]:
            self.fail("-", "the harness failed", e["error"])
        for e in self.events["died"]:
            self.fail(
                "N1",
                "a gateway ended by itself",
                f"{e['node']} with {e['code']}, found at {self.t(e['at'])}",
            )
        for e in self.events["stuck"]:
            self.fail("N1 O1 B6", "stuck", f"{self.t(e['at'])} {e['what']}")
        last = self.events["settle"][-1]
        if last["lacking"]:
            self.fail("B14 B17 F1", "the islands never agreed", str(last["lacking"]))
        self.alarms = dict(
            Counter(
                (e["node"][:-2], a["kind"])
                for e in self.events["status"]
                for a in e["reply"]["alarms"]
            )
        )
        for e in self.events["status"]:
            for a in e["reply"]["alarms"]:
                if a["kind"] in DAMAGE and not (
                    a["kind"] in ("rolled-back", "forked-history", "older-serial", "feed-rejected")
                    and self.during(BACK, 0, e["got"])
                ):
                    self.fail(
                        "H3", f"the alarm {a['kind']}", f"{self.t(e['sent'])} {e['node']} {a}"
                    )
        for kind in {
            (node[:-2], a["kind"], a["cause"])
            for node, state in last["states"].items()
            for a in state["alarms"]
        }:
            # docs/reference/configuration.md: an emptied gateway takes an old `replicate` line for an edit.
            if kind[1] == "serial-ceiling" and self.during(BACK, 0, NEVER, island=kind[0]):
                continue  # the operator gives no `backup --supersede`
            if not (
                kind[1] == "config-ignored"
                and "replicate" in kind[2]
                and self.during(("unsubscribe",), 0, NEVER, island=kind[0])
            ):
                self.fail("H3", "an alarm is left at the end", str(kind))

    def coverage(self):
        """A rule that met no case has shown nothing, so such a run has no verdict."""
        faults = self.options["faults"]
        wanted = ["G updates saved with a limited key", "G forbidden updates with key and 5"]
        wanted += ["G forbidden updates with token and 403"]
        if "hub" in faults and self.options["hub"] in M.WHOLE:
            wanted += ["HUB misses answered while their origin was cut off"]
        if "mail" in faults:
            wanted += ["RELATED misses that brought their names"]
        for what in wanted:
            if not self.counts[what]:
                self.fail("-", "the harness failed", f"the record has no {what}")

    def report(self, cases=3):
        print(
            "checked:",
            "; ".join(
                f"{what} {count:,}"
                for what, count in sorted(
                    self.counts.items(), key=lambda item: (item[0][0] == "(", item)
                )
            ),
        )
        print(
            "faults and orders:",
            dict(Counter(s["what"] for s in self.spans)),
            "\nalarms:",
            self.alarms,
        )
        for (promise, rule), found in sorted(self.found.items()):
            print("NOTED" if rule[0] == "(" else "BROKEN", f"{promise}: {rule} ({len(found):,})")
            for case in dict.fromkeys(
                found[n * (len(found) - 1) // max(1, cases - 1)] for n in range(cases)
            ):
                print("      ", case[:1100])
        broken = sum(rule[0] != "(" for _, rule in self.found)
        print(broken, "rules broken")
        return 2 if ("-", "the harness failed") in self.found else int(broken > 0)


if __name__ == "__main__":
    sys.exit(Judge(sys.argv[1]).report(*map(int, sys.argv[2:])))
