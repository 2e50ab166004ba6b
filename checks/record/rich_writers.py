"""The second record's writers. Each zone has one, whose updates have the last version as their prerequisite."""
import json
import random
import struct
import time

import rich_model as M
import wire
from clients import now
from rich_faults import Operator


class Writers(Operator):
    def read_mark(self, zone):
        """The serial and the mark at the origin, from one answer."""
        node, message, sent = (
            random.choice(self.members[self.origin[zone]]),
            self.query(1, "m." + zone, M.TXT),
            now(),
        )
        if reply := self.exchange(node, message, "tcp"):
            self.note("dns", batch=[("tcp", node, "127.0.0.1", sent, now(), message, reply)])
            flags, (answer, _, more) = M.parse(reply)
            if not flags & 15 and answer and answer[0][1] == M.TXT and more[0][0] == zone:
                return M.serial_of(more[0]), answer[0][3][1:].decode()

    def overstep(self, rng, zone, had, old, new, body):
        """Tries a change with the limited key or token, which may not make all of it."""
        node, sent = rng.choice(self.members[self.origin[zone]]), now()
        if rng.random() < 0.5:
            reply = self.exchange(
                node, wire.signed(rng.randbytes(2) + body, self.limited_key), "tcp"
            )
            how, code = "key", reply[3] & 15 if reply else None
        else:
            lists = {
                verb: M.zone_text(r for r in records if r[1] != M.SOA).splitlines()
                for verb, records in (("delete", old - new), ("add", new - old))
            }
            line = json.dumps({"zone": zone} | lists).encode() + b"\n"
            bearer = {"Authorization": "Bearer " + self.limited_token}
            how, code = "token", self.call(node, "/v1/updates", line, more=bearer)["status"]
        self.note(
            "overstep",
            node=node,
            zone=zone,
            sent=sent,
            how=how,
            code=code,
            had=had,
            found=self.read_mark(zone),
        )

    def write(self, zone):
        """Sends each change until it is known to be saved. The prerequisite lets it apply only once."""
        rng, serial, mark, plains = (
            random.Random(f"{self.o.seed}{zone}"),
            M.ZONES[zone][2],
            "0",
            {"0": self.first[zone]},
        )
        present, count, lost = zone not in M.LOCAL, 0, []
        comes = (
            zone in M.COME
            and "come" in self.o.faults
            or zone in M.LOCAL
            and "local" in self.o.faults
        )

        def rr(record, klass, ttl):
            return (
                M.wire(record[0])
                + struct.pack(">HHIH", record[1], klass, ttl, len(record[3]))
                + record[3]
            )

        def add():
            self.note(
                "version",
                zone=zone,
                serial=serial,
                mark=mark,
                records=M.complete(zone, plains[mark], serial, mark),
            )
            with self.span("add", zone=zone):
                self.order(
                    self.origin[zone],
                    f"zones/add?zone={zone}&stale_after_s={M.BOUND_S}"
                    + "&local=true" * (zone in M.LOCAL),
                    M.zone_text(M.complete(zone, plains[mark], serial, mark)).encode(),
                    done=[409],
                )

        def turns():
            """Other islands withhold a rewound zone until its serial has passed those that were lost."""
            yield from self.paced(self.o.period)
            while now() < self.end + 100e6 and any((s - serial) % 2**32 < 2**31 for s in lost):
                yield

        for _ in turns():
            if comes and rng.random() < (0.04 if present else 0.15):
                if present:
                    with self.span("remove", zone=zone):
                        self.order(self.origin[zone], f"zones/remove?zone={zone}", done=[404])
                else:
                    serial += 1
                    add()
                present = not present
            if not present:
                continue
            count += 1
            old, plain = M.complete(zone, plains[mark], serial, mark), M.mutate(
                rng, zone, plains[mark], self.o.large
            )
            new, plains[str(count)] = M.complete(zone, plain, serial + 1, str(count)), plain
            self.note(
                "version",
                zone=zone,
                serial=(serial + 1) % 2**32,
                mark=str(count),
                records=new,
                before=mark,
            )
            sets = {
                r[:2] for r in old - new if r[1] == M.TXT
            }  # a text is never kept when its set changes
            edits = (
                [rr((*each, 0, b""), 255, 0) for each in sorted(sets)]
                + [rr(r, 254, 0) for r in sorted(old - new) if r[1] not in (M.SOA, M.TXT)]
                + [rr(r, 1, r[2]) for r in sorted(new - old) if r[1] != M.SOA or M.ZONES[zone][1]]
            )
            body = (
                struct.pack(">5H", 0x2800, 1, 2, len(edits), 0)
                + M.wire(zone)
                + b"\0\6\0\1"
                + rr(("m." + zone, M.TXT, 0, M.txt(mark)), 1, 0)
                + rr(M.soa(zone, serial), 1, 0)
                + b"".join(edits)
            )
            message, tries, limited = None, 0, rng.random() < 0.3
            touched = {r[:2] for r in old ^ new if r[1] != M.SOA or M.ZONES[zone][1]}
            if limited and not all(M.may_edit(*each) for each in touched):
                self.overstep(rng, zone, (serial, mark), old, new, body)
                limited = False
            key = self.limited_key if limited else self.ends["tsig"]
            while now() < self.end + 100e6:
                if not message or rng.random() < 0.6:  # else the same bytes go again
                    message = wire.signed(rng.randbytes(2) + body, key)
                node, how, sent = (
                    rng.choice(self.members[self.origin[zone]]),
                    rng.choice(["tcp"] + ["tls"] * self.o.tls + ["udp"] * (len(message) < 1400)),
                    now(),
                )
                reply, tries = self.exchange(node, message, how), tries + 1
                rcode = reply[3] & 15 if reply else None
                self.note(
                    "update",
                    node=node,
                    zone=zone,
                    how=how,
                    sent=sent,
                    got=now(),
                    rcode=rcode,
                    serial=(serial + 1) % 2**32,
                    mark=str(count),
                    tries=tries,
                    limited=limited,
                    reply=reply if rcode else None,
                )
                if rcode == 0:
                    serial, mark = (serial + 1) % 2**32, str(count)
                    break
                if rcode in (8, 9) and (found := self.read_mark(zone)):
                    if found != ((serial + 1) % 2**32, str(count)) and found != (serial, mark):
                        lost.append(serial + 1)
                        self.note(
                            "surprise",
                            zone=zone,
                            had=(serial, mark),
                            found=found,
                            island=self.origin[zone],
                        )
                    if found != (serial, mark) or rcode == 8:
                        serial, mark = found
                        self.note(
                            "version",
                            zone=zone,
                            serial=serial,
                            mark=mark,
                            records=M.complete(zone, plains[mark], serial, mark),
                        )
                        break
                elif rcode == 9 and comes:
                    serial += 1
                    add()
                    break
                elif rcode == 1:
                    break
                time.sleep(0.15)
        if comes and not present and zone not in M.LOCAL:
            serial += 1
            add()
        if present or comes and zone not in M.LOCAL:
            self.written[zone] = serial, mark, plains

    def read_last(self, zone):
        serial, mark, plains = self.written[zone]
        for _ in range(20):
            if found := self.read_mark(zone):
                self.note(
                    "version",
                    zone=zone,
                    serial=found[0],
                    mark=found[1],
                    records=M.complete(zone, plains[found[1]], *found),
                )
                return self.note(
                    "last",
                    zone=zone,
                    serial=found[0],
                    mark=found[1],
                    had=(serial, mark),
                    island=self.origin[zone],
                )
            time.sleep(0.5)
        if zone not in M.COME + M.LOCAL or not {"restore", "rollback"} & set(self.o.faults):
            self.note("stuck", what=f"{zone} is not served at its origin at the end")
