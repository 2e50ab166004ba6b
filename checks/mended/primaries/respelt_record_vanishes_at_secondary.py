"""Input: three nsupdate runs that respell a target, make before break: add `HTTPS 1 Svc.earth.`, add `HTTPS 1 svc.earth.`, delete the first. The same for NSAP-PTR.
Fault: none. NSD (HTTPS; also LP, IPSECKEY, NSEC) and BIND (NSAP-PTR) take the two spellings as one record, so the last IXFR deletes it. They answer NXDOMAIN at the gateway's serial, where the gateway has the record.
Right result: a secondary has the gateway's records at the same serial, or the second spelling is refused or replaces the first (as for PTR).
Promise: X5, U8; zone-files.md, "An origin takes only what BIND, Knot and NSD all accept". existing-dns.md warns only that NSD's folding breaks signatures.
Cause: Rdata keeps the case of these names (CASED_NAME), and Change.add and Admission see case twins only for PTR.
--control: the two targets differ by more than case."""
from clients_rig import *

tools("named", "nsd", "nsupdate")
BIND, NSD = "127.0.7.1", "127.0.7.3"
OLD = "old.earth." if "--control" in sys.argv else "Svc.earth."
one()
algorithm, name, secret = keytext().split(":")
for address in (BIND, NSD):
    order(f"secondary add {address}:53 --key {name}")
named(
    BIND,
    f'key "{name}" {{ algorithm {algorithm}; secret "{secret}"; }}; zone "earth" {{ type secondary; file "b.db"; primaries {{ {EARTH} key "{name}"; }}; }};',
)
open("nsd.conf", "w").write(
    f'server:\n ip-address: {NSD}\n username: ""\n zonesdir: "{D}"\n pidfile: ""\n database: ""\n zonelistfile: "{D}/zl"\n xfrdfile: "{D}/xs"\n xfrdir: "{D}"\n'
    f'remote-control:\n control-enable: no\nkey:\n name: {name}\n algorithm: {algorithm}\n secret: "{secret}"\n'
    f"zone:\n name: earth\n allow-notify: {EARTH} {name}\n request-xfr: {EARTH} {name}\n"
)
bg("nsd -d -c nsd.conf", "nsd.log")


def agree():
    return wait(lambda: len({serial(ip, "earth.") for ip in (EARTH, BIND, NSD)}) == 1, 30)


assert agree()
for verb, target in (("add", OLD), ("add", "svc.earth."), ("delete", OLD)):
    done = sp.run(
        ["nsupdate", "-y", keytext()],
        text=True,
        input=f"server {EARTH}\nzone earth.\n{verb} www.earth. 60 HTTPS 1 {target}\n{verb} nsap.earth. 60 NSAP-PTR {target}\nsend\n",
    )
    if done.returncode:
        verdict(True, "the update is refused")
    assert agree()
seen = {
    who: [
        sorted(x.lower() for x in addresses(ip, n, t))
        for n, t in (("www.earth.", "HTTPS"), ("nsap.earth.", "NSAP-PTR"))
    ]
    for who, ip in (("gateway", EARTH), ("BIND", BIND), ("NSD", NSD))
}
verdict(
    seen["gateway"] == seen["BIND"] == seen["NSD"],
    f"all at serial {serial(EARTH, 'earth.')}: {seen}",
)
