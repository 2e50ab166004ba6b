"""The second record's zones, and a resolver that is written from the RFCs and the manual.

A record is (owner, type, ttl, data), with the owner as lower-case text and the data uncompressed. A version of a zone is a frozenset of them.
Signatures are hashes of their sets, since a gateway verifies none. The NSEC and NSEC3 chains are real."""
import base64
import hashlib
import struct
from collections import defaultdict
from functools import lru_cache

(
    A,
    NS,
    CNAME,
    SOA,
    MX,
    TXT,
    DNAME,
    OPT,
    DS,
    RRSIG,
    NSEC,
    DNSKEY,
    NSEC3,
    NSEC3PARAM,
    TSIG,
    IXFR,
    AXFR,
    ANY,
) = (1, 2, 5, 6, 15, 16, 39, 41, 43, 46, 47, 48, 50, 51, 250, 251, 252, 255)
BOUND_S, SALT, ROUNDS = 12, b"\xab\xcd", 1
# apex: origin, signing, first serial. "come" zones are added and removed, and so are the local ones.
ZONES = {
    "earth.": ("earth", None, 2**32 - 60),
    "p.earth.": ("earth", None, 1),
    "f.earth.": ("earth", None, 1),
    "h.earth.": ("earth", None, 1),
    "sn.earth.": ("earth", "nsec", 1),
    "s3.earth.": ("earth", "nsec3", 2**32 - 40),
    "k.sn.earth.": ("earth", "nsec3", 1),
    "c.p.earth.": ("earth", None, 1),
    "b.a.f.earth.": ("earth", None, 1),
    "mars.": ("mars", None, 1),
    "p.mars.": ("mars", None, 1),
    "so.mars.": ("mars", "optout", 1),
    "luna.": ("luna", None, 1),
    "mv.earth.": ("earth", None, 1),
    "lan.": ("mars", None, 1),
    "c.luna.": ("mars", None, 1),
}
COME, LOCAL = ["c.p.earth.", "b.a.f.earth."], ["lan.", "c.luna."]
WHOLE = {
    "earth": ["mars.", "so.mars."],
    "mars": ["earth.", "f.earth.", "sn.earth.", "h.earth."],
    "luna": ["mars.", "s3.earth.", "mv.earth."],
}
MAIL_ZONES, MAIL_DOMAINS = ["p.earth.", "p.mars."], 24
LIMITED_NAMES = [label + zone for zone in ZONES for label in ("m.", "a.", "*.a.", "*.b.")]
LIMITED_TYPES = {"A": A, "TXT": TXT, "CNAME": CNAME, "MX": MX}
LABELS = ["a", "b", "c"]
OWNERS = (
    [f"{x}." for x in LABELS + ["*"]]
    + [f"{y}.{x}." for x in LABELS for y in LABELS + ["*"]]
    + ["a.a.a.", "*.b.a.", "b.c.b.", "c.a.c."]
)
ASKED = [o for o in OWNERS] + [
    "",
    "d.",
    "d.a.",
    "d.b.",
    "d.c.",
    "d.d.",
    "d.b.a.",
    "a.d.c.",
    "c.b.",
    "m.",
    "a.*.",
    "d.a.a.a.",
]


@lru_cache(1 << 16)
def wire(name):
    return (
        b"".join(bytes([len(x)]) + x for x in name.encode().split(b".")) if name != "." else b"\0"
    )


def text(raw, at=0):
    return read_name(raw, at)[0]


def read_name(m, at):
    out, end = [], 0
    while size := m[at]:
        if size >= 0xC0:
            end, at = end or at + 2, (size & 0x3F) << 8 | m[at + 1]
        else:
            out.append(m[at + 1 : at + size + 1])
            at += size + 1
    return b".".join(out).decode().lower() + ".", end or at + 1


def parse(m):
    """Gives the flags and the three sections."""
    flags, questions, *counts = struct.unpack_from(">5H", m, 2)
    at, sections = read_name(m, 12)[1] + 4 if questions else 12, []
    for count in counts:
        sections.append([])
        for _ in range(count):
            owner, at = read_name(m, at)
            kind, _, ttl, size = struct.unpack_from(">HHIH", m, at)
            at += 10
            data = m[at : at + size]
            if kind in (NS, CNAME, DNAME):
                data = wire(text(m, at))
            elif kind == MX:
                data = data[:2] + wire(text(m, at + 2))
            elif kind == SOA:
                first, then = read_name(m, at)
                data = wire(first) + wire(text(m, then)) + data[-20:]
            sections[-1].append((owner, kind, ttl, data))
            at += size
    return flags, sections


def options(record):
    data, out = record[3], []
    while data:
        code, size = struct.unpack_from(">HH", data)
        out.append((code, data[4 : 4 + size]))
        data = data[4 + size :]
    return out


def serial_of(record):
    return int.from_bytes(record[3][-20:-16], "big")


def parent(name):
    return name.partition(".")[2] or "."


def within(name, apex):
    return name == apex or name.endswith("." + apex)


def above(name):
    while name != ".":
        yield name
        name = parent(name)


def order(name):
    return name.encode().split(b".")[::-1]


def txt(value):
    return bytes([len(value)]) + value.encode()


def soa(zone, serial):
    return (
        zone,
        SOA,
        300,
        wire("ns.invalid.")
        + wire("admin.invalid.")
        + struct.pack(">5I", serial % 2**32, 3600, 600, 2419200, 300),
    )


def mail_names(zone, n):
    """A mail domain, and the names that the manual says a miss of it brings. No other step asks for them."""
    domain, host = f"d{n}.post.{zone}", f"mx{n}.post.{zone}"
    return domain, [
        host,
        f"spf{n}.post.{zone}",
        "_25._tcp." + host,
        "_dmarc." + domain,
        "_mta-sts." + domain,
    ]


def may_edit(owner, kind):
    """Whether the limited key and token may change this set."""
    return kind in LIMITED_TYPES.values() and any(
        owner.endswith(name[1:]) if name[0] == "*" else owner == name for name in LIMITED_NAMES
    )


def base(zone, rng):
    """What never changes: the apex, the delegations to the fixed zones below, and a few names."""
    out = {(zone, NS, 300, wire("ns.invalid."))} | {
        (f"s{n}.{zone}", A, 300, bytes([10, 0, 0, n])) for n in range(4)
    }
    for n in range(MAIL_DOMAINS * (zone in MAIL_ZONES)):
        domain, (host, policy, *_) = mail_names(zone, n)
        out.add((domain, MX, 300, b"\0\n" + wire(host)))
        out.add((domain, TXT, 300, txt(f"v=spf1 include:{policy[:-1]} -all")))
        out.add((host, A, 300, bytes([10, 0, 1, n])))
    for child, (_, signing, _) in ZONES.items():
        if parent(child) == zone and child not in COME + LOCAL + [
            "f.earth.",
            "h.earth.",
            "mv.earth.",
        ]:
            out.add((child, NS, 300, wire("ns.invalid.")))
            if signing:
                out.add((child, DS, 300, b"\0\1\x0d\2" + hashlib.sha256(child.encode()).digest()))
    return out


def target(rng):
    zone = rng.choice([z for z in ZONES if z != "lan."])
    return (
        rng.choice(ASKED + ["s1.", "s2.", f"u{rng.randrange(10**6)}.a."]).replace("*", "d") + zone
    )


def random_records(rng, zone, owner, large):
    kind, ttl = rng.random(), rng.choice([60, 300, 3600])
    if (
        rng.random() < large and owner[0] != "*"
    ):  # a verdict of over 32 KiB goes on the bulk channel
        return [(owner, A, ttl, rng.randbytes(4))] + [
            (owner, TXT, ttl, txt(rng.randbytes(125).hex())) for _ in range(135)
        ]
    plain = owner[0] == "*"
    if kind < 0.27:
        return []
    if kind < 0.50:
        return [
            (
                owner,
                CNAME,
                ttl,
                wire(
                    target(rng)
                    if rng.random() < 0.7
                    else rng.choice(ASKED).replace("*", "d") + zone
                ),
            )
        ]
    if kind < 0.57 and not plain:
        to = rng.choice(["", "", "a.", "b.", "b.c."]) + rng.choice(
            [z for z in ZONES if z != "lan."]
        )
        return [(owner, DNAME, ttl, wire(to))] + [(owner, A, ttl, rng.randbytes(4))] * (
            rng.random() < 0.3
        )
    if kind < 0.64 and not plain:
        servers = {
            rng.choice([rng.choice(OWNERS[:3] + OWNERS[4:7]) + zone, "a." + owner, "ns.invalid."])
            for _ in range(2)
        }
        return [(owner, NS, ttl, wire(s)) for s in servers] + [
            (owner, DS, ttl, b"\0\1\x0d\2" + rng.randbytes(32))
        ] * (rng.random() < 0.5)
    out = [(owner, A, ttl, rng.randbytes(4)) for _ in range(rng.randint(0, 3))]
    if not out or rng.random() < 0.3:
        out.append((owner, TXT, ttl, txt(f"{rng.getrandbits(40):x}" * rng.choice([1, 1, 1, 20]))))
    return out + [(owner, MX, ttl, b"\0\n" + wire(target(rng)))] * (rng.random() < 0.1)


def mutate(rng, zone, plain, large=0):
    """Gives other records to a few names, and keeps the rule that no name lies below a DNAME."""
    plain = set(plain)
    for _ in range(rng.choice([1, 1, 2, 4])):
        owner = rng.choice(OWNERS) + zone
        new, large = random_records(rng, zone, owner, large), 0
        redirects = any(r[1] == DNAME for r in new)
        plain = {
            r
            for r in plain
            if r[0] != owner
            and not (redirects and within(r[0], owner))
            and not (new and r[1] == DNAME and within(owner, r[0]))
        }
        plain |= set(new)
    return plain


@lru_cache(1 << 16)
def hashed(name):
    value = wire(name)
    for _ in range(ROUNDS + 1):
        value = hashlib.sha1(value + SALT).digest()
    return value


def bitmap(types):
    bits = bytearray(max(types) // 8 + 1)
    for kind in types:
        bits[kind // 8] |= 0x80 >> kind % 8
    return bytes([0, len(bits)]) + bits


def complete(zone, plain, serial, mark):
    """The whole version: with its SOA, its mark, and any chain and signatures."""
    records, how = (
        set(plain) | {soa(zone, serial), ("m." + zone, TXT, 300, txt(mark))},
        ZONES[zone][1],
    )
    if not how:
        return frozenset(records)
    params = struct.pack(">HB", ROUNDS, len(SALT)) + SALT
    records.add((zone, DNSKEY, 300, b"\1\1\3\x0d" + hashlib.sha512(zone.encode()).digest()))
    if how != "nsec":
        records.add((zone, NSEC3PARAM, 0, b"\1\0" + params))
    cuts, types = {r[0] for r in records if r[1] == NS} - {zone}, defaultdict(set)
    for owner, kind, *_ in records:
        if not any(up in cuts for up in above(parent(owner))) and (
            owner not in cuts or kind in (NS, DS)
        ):
            types[owner].add(kind)
    if how == "nsec":
        names = sorted(types, key=order)
        for name, after in zip(names, names[1:] + names[:1]):
            types[name].add(NSEC)
            records.add((name, NSEC, 300, wire(after) + bitmap(types[name] | {RRSIG})))
    else:
        listed = {n for n in types if how != "optout" or types[n] != {NS}}
        listed = sorted({up for n in listed for up in above(n) if within(up, zone)}, key=hashed)
        for name, after in zip(listed, listed[1:] + listed[:1]):
            own = types.get(name, set())
            owner = base64.b32hexencode(hashed(name)).decode().lower() + "." + zone
            shown = bitmap(own | ({RRSIG} if own != {NS} else set())) if own else b""
            records.add(
                (
                    owner,
                    NSEC3,
                    300,
                    bytes([1, how == "optout"]) + params + b"\x14" + hashed(after) + shown,
                )
            )
            types[owner] = {NSEC3}
    sets = defaultdict(list)
    for record in records:
        if record[1] in types.get(record[0], ()) and not (record[0] in cuts and record[1] == NS):
            sets[record[:3]].append(record[3])
    for (owner, kind, ttl), datas in sets.items():
        head = struct.pack(
            ">HBBIIIH",
            kind,
            13,
            owner.count(".") - (owner[0] == "*"),
            ttl,
            2_100_000_000,
            1_700_000_000,
            7,
        )
        records.add(
            (
                owner,
                RRSIG,
                ttl,
                head
                + wire(zone)
                + hashlib.sha512(repr((owner, kind, ttl, sorted(datas))).encode()).digest(),
            )
        )
    return frozenset(records)


def zone_text(records):
    import dns.rdata

    return "".join(
        f"{o} {ttl} IN TYPE{k} {dns.rdata.from_wire(1, k, d, 0, len(d)).to_text()}\n"
        for o, k, ttl, d in sorted(records, key=lambda r: (r[1] != SOA, r))
    )


class Version:
    """One version of one zone, indexed."""

    def __init__(self, zone, records):
        self.zone, self.records, self.at, self.how = (
            zone,
            records,
            defaultdict(list),
            ZONES[zone][1],
        )
        self.links = sorted(r for r in records if r[1] == NSEC3)
        hashes = {r[0] for r in self.links}
        for record in records:
            self.at[record[0]].append(record)
        self.at = dict(self.at)
        self.exists = {
            up for name in self.at if name not in hashes for up in above(name) if within(up, zone)
        }
        if self.how == "nsec":
            self.links = sorted((r for r in records if r[1] == NSEC), key=lambda r: order(r[0]))

    def set(self, name, kind):
        return [r for r in self.at.get(name, ()) if r[1] == kind]

    def signatures(self, name, kind):
        return [r for r in self.set(name, RRSIG) if r[3][:2] == kind.to_bytes(2, "big")]

    def find(self, name):
        """Gives what kind of answer the name has, and the owner that decides it."""
        path = [up for up in above(name) if within(up, self.zone)][::-1]
        for step in path:
            if step not in self.exists:
                wildcard = "*." + parent(step)
                return ("wild", wildcard) if wildcard in self.exists else ("absent", parent(step))
            if step != self.zone and self.set(step, NS):
                return "cut", step
            if step != name and self.set(step, DNAME):
                return "dname", step
        return "exists", name

    def link(self, name, exact=False):
        """The NSEC or NSEC3 that matches or covers a name, with its signatures."""
        if self.how == "nsec":
            found = [r for r in self.links if order(r[0]) <= order(name)][-1]
        else:
            owner = base64.b32hexencode(hashed(name)).decode().lower() + "." + self.zone
            found = ([r for r in self.links if r[0] <= owner] or self.links)[-1]
            if exact and found[0] != owner:
                return []
        return [found, *self.signatures(*found[:2])]

    def closest(self, name):
        """RFC 5155 7.2.1: the closest provable encloser, and its proof."""
        closer = None
        for up in above(name):
            if found := self.link(up, True):
                return up, found + (self.link(closer) if closer else [])
            closer = up

    def proof(self, what, name, owner):
        if self.how == "nsec":
            return self.link(owner if what == "cut" else name) + (
                self.link("*." + owner)
                if what == "absent"
                else self.link(owner)
                if what == "wild-nodata"
                else []
            )
        if what == "wild":
            return self.link([up for up in above(name) if parent(up) == parent(owner)][0])
        encloser, found = self.closest(owner if what == "cut" else name)
        return found + (self.link("*." + encloser) if what in ("absent", "wild-nodata") else [])


def resolve(
    name, kind, rd, versions, loose, visible, answer=(), proofs=(), read=(), seen=(), odd=()
):
    """Yields each outcome that these versions allow: (status, answer with signatures, authority, proofs and signatures, glue, zones read, chain, oddities).
    A zone in `loose` may be absent, and is then an oddity. `visible` are the zones that the island may know.
    """
    chain = (*seen, name)

    def end(status, more=(), authority=(), proof=(), glue=(), zone=None, odd=odd):
        return (
            status,
            (*answer, *more),
            tuple(authority),
            (*proofs, *proof),
            tuple(glue),
            frozenset({*read, zone} - {None}),
            chain,
            odd,
        )

    around = [up for up in above(name) if up in visible]
    if seen:
        yield end("incomplete")
    if kind == DS and len(around) > 1 and around[0] == name:
        # The zone above answers if it has the cut. That it has none cannot be checked, as it is then not named.
        for up in around[1:]:
            if (
                up in versions
                and versions[up].find(name) == ("cut", name)
                and (rd or not seen or up == read[0])
            ):
                v = versions[up]
                if found := v.set(name, DS):
                    yield end("ok", found + v.signatures(name, DS), zone=up)
                else:
                    yield end(
                        "nodata",
                        (),
                        v.set(up, SOA),
                        v.signatures(up, SOA) + (v.proof("cut", name, name) if v.how else []),
                        zone=up,
                    )
        fixed = parent(name) in ZONES and name not in COME + LOCAL + [
            "f.earth.",
            "h.earth.",
            "mv.earth.",
        ]
        if fixed:
            if seen and not rd and around[1] != read[0]:
                yield end("ok")
            return
        if seen and not rd:
            yield end("ok")
    for zone in around:
        if seen and not rd and zone != read[0]:
            yield end("ok", odd=odd)
        elif zone in versions:
            yield from step(
                name,
                kind,
                rd,
                versions,
                loose,
                visible,
                answer,
                proofs,
                read,
                chain,
                odd,
                zone,
                end,
            )
        if zone not in loose:
            return
        odd = (*odd, zone)
    yield end("ok" if seen else "refused", odd=odd)


def step(name, kind, rd, versions, loose, visible, answer, proofs, read, chain, odd, zone, end):
    v = versions[zone]
    what, owner = v.find(name)

    def proof(why):
        return v.proof(why, name, owner) if v.how else []

    def denial(status, why):
        return end(
            status, (), v.set(zone, SOA), v.signatures(zone, SOA) + proof(why), zone=zone, odd=odd
        )

    def follow(to, more, proved):
        if len(chain) > 32:
            yield end("ok", zone=zone, odd=odd)
        elif to in chain:
            yield end("ok", more, (), proved, zone=zone, odd=odd)
        else:
            yield from resolve(
                to,
                kind,
                rd,
                versions,
                loose,
                visible,
                (*answer, *more),
                (*proofs, *proved),
                (*read, zone),
                chain,
                odd,
            )

    if what == "absent":
        yield denial("nxdomain", "absent")
    elif what == "cut" and kind == DS and owner == name:
        found = v.set(name, DS)
        yield end("ok", found + v.signatures(name, DS), zone=zone, odd=odd) if found else denial(
            "nodata", "cut"
        )
    elif what == "cut":
        servers, ds = v.set(owner, NS), v.set(owner, DS)
        glue = [r for s in servers for r in v.set(text(s[3]), A)]
        yield end(
            "referral",
            (),
            servers,
            (ds + v.signatures(owner, DS) or proof("cut")) if v.how else [],
            glue,
            zone,
            odd,
        )
    elif what == "dname":
        dname = v.set(owner, DNAME)[0]
        to, more = name[: -len(owner)] + text(dname[3]), [dname, *v.signatures(owner, DNAME)]
        if len(to) > 254 and len(chain) <= 32:
            yield end("too_long", more, zone=zone, odd=odd)
        elif kind in (CNAME, ANY) and len(chain) <= 32:
            yield end("ok", more + [(name, CNAME, dname[2], wire(to))], zone=zone, odd=odd)
        else:
            yield from follow(to, more + [(name, CNAME, dname[2], wire(to))], [])
    else:

        def own(wanted):
            return [(name, *r[1:]) for r in v.set(owner, wanted) + v.signatures(owner, wanted)]

        proved = proof("wild") if what == "wild" else []
        if v.set(owner, kind):
            yield end("ok", own(kind), (), proved, zone=zone, odd=odd)
        elif alias := v.set(owner, CNAME):
            yield from follow(text(alias[0][3]), own(CNAME), proved)
        else:
            yield denial("nodata", "wild-nodata" if what == "wild" else "nodata")
