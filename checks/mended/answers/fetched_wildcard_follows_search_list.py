"""Input: Mars fetches luna. on demand, and luna. has a wildcard. A glibc host with `search luna` looks up mail.earth while Earth is cut off.
Fault: The first try fetches mail.earth.luna., and each later try gets the wildcard's address.
Right: Every try fails. With --whole Mars holds luna. whole.
Run from the root of a checkout. Exits 1 while the fault is there."""

from fleet_rig import *

REAL, WILD = "192.0.2.25", "10.0.0.99"
WHOLE = "--whole" in sys.argv
federation(
    {
        "earth": ({"earth.": f"mail A {REAL}"}, ""),
        "luna": ({"luna.": f"* A {WILD}"}, ""),
        "mars": ({"mars.": ""}, "--replicate luna." * WHOLE),
    },
    [("earth", "mars"), ("luna", "mars"), ("earth", "luna")],
)
assert settled("mars", "ns.earth.", seconds=40).values
assert settled("mars", "shop.luna.", seconds=40).values
cut("earth")
open("resolv.conf", "w").write(f"nameserver {IPS['mars']}\nsearch luna\n")
must("mount --bind resolv.conf /etc/resolv.conf")


def gets(name):
    return sorted(
        {line.split()[0] for line in sh(f"getent -s dns -A ahostsv4 {name}").splitlines()}
    )


seen = []
for _ in range(3):
    seen.append(gets("mail.earth"))
    time.sleep(8)
verdict([WILD] not in seen, f"three tries of mail.earth give {seen}; its real address is {REAL}")
