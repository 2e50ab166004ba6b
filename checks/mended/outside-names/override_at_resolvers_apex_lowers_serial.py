"""Input: Earth fills corp.earth. from a resolver, and hosts at Mars fetch a few of its names, so its serial rises. Mars's operator then
  overrides the name corp.earth. itself with a local address.
Fault: Lookups of that name's other types now carry the SOA of corp.earth. with serial 1, after hosts have seen 4 or more.
  The zone's other names go on showing the real serial, so a host sees it go back and forth.
Right: No answer states an older serial for corp.earth. than an earlier one did. Refusing the override would be right too.
Promises: the brief's "A client never sees a serial older than one it has already seen". It was a lead in journal/checks-of-0.6.md.
Cause: Overrides.denial makes up an SOA at the overridden name in a resolver's zone, and LocalZones.soa always has serial 1.
With --control the overridden name is www.corp.earth.
Run from the root of a checkout. Exits 1 while the fault is there."""
from known_rig import *

RESOLVER, ZONE = "127.0.9.1", "corp.earth."
NAME = "www." + ZONE if CONTROL else ZONE
HOSTS = ["www", "mail", "files", "wiki"]
zone_file(ZONE, "".join(f"{host} A 192.0.2.5\n" for host in ["@", *HOSTS]), name="corp.db")
bind(RESOLVER, {ZONE: "corp.db"}, "recursion yes;")
federation({"earth": ({"earth.": ""}, ""), "mars": ({"mars.": ""}, "")}, [("earth", "mars")])
do("earth", f"resolver add {ZONE} {RESOLVER}")
for name in [f"{host}.{ZONE}" for host in HOSTS] + [ZONE]:
    assert wait(lambda: look("mars", name).values), name
shown = look("mars", "mail." + ZONE).serials[ZONE]
assert shown > 1, shown

code, out, err = attempt("mars", f"override set {NAME} 'A 10.4.0.1'")
assert code == 0 or not CONTROL, out + err
seen = {rtype: look("mars", NAME, rtype) for rtype in ("A", "AAAA", "SOA")}
assert code != 0 or seen["A"].values == ["10.4.0.1"], seen
verdict(
    not any(is_older(each.serials.get(ZONE), shown) for each in seen.values()),
    f"Mars had shown serial {shown} of {ZONE}; after the override: {seen}",
)
