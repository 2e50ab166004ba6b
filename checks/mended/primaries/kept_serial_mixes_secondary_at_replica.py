"""Input: Mars replicates z.earth. and feeds BIND, at serial 5. At Earth: `zone remove`, (a host at Mars looks up one of its names,) `zone add --keep-serial` of a 600 kB file with serial 2, and five updates, to serial 7.
Fault: none. Mars answers BIND's IXFR from 5 with the new life's steps. BIND then serves the removed zone's records, lacks the new file's, and stays so at every later serial.
Right result: the whole zone, as Earth itself gives for the same IXFR.
Promise: X21, X4; transfers.md, "one that this island may have shown with other records: the whole zone". The known issue names only a fork, a rewind and a new origin.
Cause: the reply for the held name overtakes the copy, so Mars first shows the zone as a partial replica at serial 2. SerialGuard.noteReuse skips partial zones, and judge() then forgets LastShown 5. When the whole copy comes it counts as an `earlierCopy`, and no reuse is noted.
--control: nobody looks the name up in between."""
from clients_rig import *

tools("named", "nsupdate", "dig")
BIND, ZONE = "127.0.7.1", "z.earth."
two({"earth.": "", ZONE: "old A 10.0.0.1\n"}, {"mars.": ""}, delay=1)
order(f"subscribe {ZONE}", "mars", MARS)


def copy(ip, kind="AXFR", name="mars"):
    return [
        " ".join(line.split())
        for line in sh(f"dig -y {keytext(name)} @{ip} {ZONE} {kind} +noall +answer").splitlines()
        if "TSIG" not in line
    ]


def update(label):
    sp.run(
        ["nsupdate", "-y", keytext()],
        text=True,
        check=True,
        input=f"server {EARTH}\nzone {ZONE}\nadd {label}.{ZONE} 60 A 10.0.0.2\nsend\n",
    )
    assert wait(lambda: serial(MARS, ZONE) == serial(EARTH, ZONE))
    time.sleep(0.5)


assert wait(lambda: len(copy(MARS)) > 3)
algorithm, name, secret = keytext("mars").split(":")
order(f"secondary add {BIND}:53 {ZONE} --key {name}", "mars", MARS)
named(
    BIND,
    f'key "{name}" {{ algorithm {algorithm}; secret "{secret}"; }}; zone "{ZONE}" {{ type secondary; file "b.db"; allow-transfer {{ any; }}; primaries {{ {MARS} key "{name}"; }}; }};',
)
for number in range(4):
    update(f"first{number}")
assert wait(lambda: serial(BIND, ZONE) == 5)
open("new.zone", "w").write(
    HEAD.format(ZONE, 2)
    + "new A 10.0.0.3\n"
    + "".join(f'pad TXT "{os.urandom(100).hex()}"\n'.replace("pad", f"pad{i}") for i in range(3000))
)
print(order(f"zone remove {ZONE}"))
assert wait(lambda: not any(zone["zone"] == ZONE for zone in get(MARS, "/v1/status")["zones"]))
if "--control" not in sys.argv:
    assert wait(lambda: ask(MARS, "old." + ZONE).rcode() == dns.rcode.NXDOMAIN)
print(order("zone add new.zone --keep-serial"))
assert wait(lambda: any(line.startswith("new.") for line in copy(MARS)))
for number in range(5):
    update(f"second{number}")
assert wait(lambda: serial(BIND, ZONE) == serial(MARS, ZONE))
for who, ip in (("earth", EARTH), ("mars", MARS)):
    print(
        who,
        "gives steps for IXFR from",
        [s for s in range(2, 7) if " SOA " in copy(ip, f"IXFR={s}", who)[1]],
    )
ours, theirs = (
    {line.split()[0] for line in copy(ip) if not line.startswith("pad")} for ip in (MARS, BIND)
)
verdict(
    ours == theirs,
    f"at serial {serial(BIND, ZONE)} BIND lacks {sorted(ours - theirs)} and still has {sorted(theirs - ours)}",
)
