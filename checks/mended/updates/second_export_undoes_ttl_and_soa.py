"""Input: A zone has had an update. Two operators run `zone export`. The first lowers a TTL and the SOA's minimum, and loads. The second adds a
  host, raises the serial by two, and loads without --force.
Fault: The second load is taken, and undoes both changes, though the copy numbers differ.
Right: It is refused: "another file's load came after the export: The load is refused, unless the two files look like one"
  (docs/guide/administration.md). The journal admits the TTL for "a zone that takes the file"; the manual has no such exception.
Promises: KL2 (B13, O2).
Cause: 165b5352 missed it. Provenance.isCurrent compares with isSameVersion, not mayBeSameExport, and LaterLoads sees no TTL and no SOA.
With --control the second export is made after the first load.
Run from the root of a checkout. Exits 1 while the fault is there."""
from rig import *

one()
update = dns.update.UpdateMessage("earth.", keyring=key())
update.add("www", 300, "A", "192.0.2.1")
assert dns.query.tcp(update, EARTH, 10).rcode() == 0


def load(text, number):
    open("edited.zone", "w").write(
        re.sub(r"(\sSOA\s+\S+\s+\S+\s+)\d+", rf"\g<1>{number}", text) + "\n"
    )
    print(order("zone load edited.zone"))


def seen():
    return (
        ask(EARTH, "www.earth.").answer[0].ttl,
        ask(EARTH, "earth.", "SOA").answer[0][0].minimum,
    )


first, second = (order("zone export earth.") for _ in range(2))
load(first.replace("www.earth. 300", "www.earth. 30").replace("2419200 300", "2419200 20"), 3)
assert seen() == (30, 20)
if "--control" in sys.argv:
    second = order("zone export earth.")
load(second + "\nb.earth. 300 IN A 10.0.0.2", 4)
verdict(
    seen() == (30, 20),
    f"the first load set the TTL and the minimum to (30, 20); after the second they are {seen()}",
)
