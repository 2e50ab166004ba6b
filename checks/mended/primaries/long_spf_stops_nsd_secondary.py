"""Input: An update adds an SPF record (type 99) of 65 strings, and another one of 200.
Fault: The gateway takes them. NSD 4.6 then fails every transfer of those zones.
Right: Each update is refused, or taken by all three secondaries.
Promises: U8 and X5.
Cause: 76bd4ff29 counts the fields of APL, SVCB and HTTPS, but NSD also keeps each string of an SPF record as one of its 64 fields.
With --control there are 64 strings.
Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from rig import *

tools("named", "knotd", "nsd")
RECORDS = ["x A 10.0.0.1"] + [
    "x SPF" + " a" * n for n in ([64] if "--control" in sys.argv else [65, 200])
]
ZONES = [f"t{i}.earth." for i in range(len(RECORDS))]
BIND, KNOT, NSD = "127.0.2.1", "127.0.2.2", "127.0.2.3"
one({"earth.": ""} | {zone: "" for zone in ZONES})
algorithm, name, secret = keytext().split(":")
for zone, records in zip(ZONES, RECORDS):
    lines = (line.split(" ", 1) for line in records.split("\n"))
    out = order(
        f"update --zone {zone} "
        + " ".join(
            f"--add '{zone if owner == '@' else owner + '.' + zone} 300 IN {data}'"
            for owner, data in lines
        )
    )
    if serial(EARTH, zone) == 1:
        print("the gateway refuses", repr(records), out[-150:])

named(
    BIND,
    f'key "{name}" {{ algorithm {algorithm}; secret "{secret}"; }};\n'
    + "".join(
        f'zone "{zone}" {{ type secondary; primaries {{ {EARTH} key "{name}"; }}; }};\n'
        for zone in ZONES
    ),
)
open("knot.conf", "w").write(
    f"server:\n  listen: {KNOT}@53\n  rundir: {D}\nlog:\n  - target: stderr\n    any: info\ndatabase:\n  storage: {D}\n"
    f"key:\n  - id: {name}\n    algorithm: {algorithm}\n    secret: {secret}\nremote:\n  - id: gw\n    address: {EARTH}\n    key: {name}\n"
    "zone:\n" + "".join(f"  - domain: {zone}\n    storage: {D}\n    master: gw\n" for zone in ZONES)
)
bg("knotd -c knot.conf", "knot.log")
open("nsd.conf", "w").write(
    f'server:\n ip-address: {NSD}\n username: ""\n zonesdir: "{D}"\n pidfile: ""\n database: ""\n zonelistfile: "{D}/zl"\n'
    f' xfrdfile: "{D}/xf"\n xfrdir: "{D}"\nremote-control:\n control-enable: no\n'
    f'key:\n name: {name}\n algorithm: {algorithm}\n secret: "{secret}"\n'
    + "".join(f"zone:\n name: {zone}\n request-xfr: {EARTH} {name}\n" for zone in ZONES)
)
bg("nsd -d -c nsd.conf", "nsd.log")


def serials(zone):
    return [serial(ip, zone) for ip in (EARTH, BIND, KNOT, NSD)]


def right(row):
    return row in ([1] * 4, [2] * 4)  # refused, or taken by all


wait(lambda: all(right(serials(zone)) for zone in ZONES), 20)
rows = [serials(zone) for zone in ZONES]
print(
    sh(
        "grep -h 'failed while' named.log | cut -c25-170 | sort -u | head -12; "
        "grep -h -i -E 'check|error' knot.log | cut -c25-150 | sort -u | head -12; grep -i error nsd.log | head -8"
    )
)
print("serials at the gateway, BIND, Knot and NSD:")
for zone, row, records in zip(ZONES, rows, RECORDS):
    print(" " if right(row) else "!", zone, row, repr(records)[:60])
assert rows[0] == [2] * 4, "the sound record did not reach every secondary"
wrong = sum(not right(row) for row in rows)
verdict(
    not wrong,
    f"{wrong} of {len(rows) - 1} updates are accepted by the gateway and lose the zone at a secondary",
)
