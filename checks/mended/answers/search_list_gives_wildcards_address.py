"""Input: A glibc host at Mars has `search mars`, and mars. has a wildcard. A program looks up mail.earth, which Mars does not hold yet.
  The link is down.
Fault: The miss is SERVFAIL, so glibc tries mail.earth.mars., and the gateway answers that from the wildcard. The program connects to
  another machine, and does so for the whole outage.
Right: The program gets the real address or a failure. Names that only the wildcard can mean, such as shop, keep its address.
Cause: Walk.read gives a wildcard's records whatever labels it stands for, though they spell a name that this island has just missed.
With --control Mars holds the name before the outage.
Run from the root of a checkout. Exits 1 while the fault is there."""
from fleet_rig import *

REAL, WILD = "192.0.2.25", "10.0.0.99"
federation(
    {"earth": ({"earth.": f"mail A {REAL}"}, ""), "mars": ({"mars.": f"* A {WILD}"}, "")},
    [("earth", "mars")],
)
assert settled("mars", "mail.earth." if CONTROL else "ns.earth.", seconds=40).values
cut("mars")
open("resolv.conf", "w").write(f"nameserver {IPS['mars']}\nsearch mars\n")
must("mount --bind resolv.conf /etc/resolv.conf")  # in this script's own mount namespace


def program_gets(name):
    return sorted(
        {line.split()[0] for line in sh(f"getent -s dns -A ahostsv4 {name}").splitlines()}
    )


local, remote = program_gets("shop"), program_gets("mail.earth")
verdict(
    local == [WILD] and remote in ([[REAL]] if CONTROL else [[REAL], []]),
    f"shop is {local}; mail.earth is {remote}, and its real address is {REAL}",
)
