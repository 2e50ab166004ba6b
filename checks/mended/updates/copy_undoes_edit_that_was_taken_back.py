"""Input: A zone has had an update. An operator exports it, moves www from 192.0.2.1 to .2, adds kept and temp, and loads. A colleague copies that file.
  The operator moves www back, deletes temp, and loads again. The colleague adds a host to the copy, raises the serial, and loads without --force.
Fault: The copy is taken and undoes the whole second load: www is at .2 again and temp is back.
Right: It is refused. "A copy ... is taken if it undoes no load since the export" (docs/guide/administration.md).
Promise: KL2 (B13, O2). Older than 6fc90de2, which misses it.
Cause: LaterLoads.move lets an edit cancel its opposite, so only the net change since the export is guarded. A copy can be from any moment since.
With --control the operator's second load moves www on to .3. Run from the root of a checkout. Exits 1 while the fault is there."""
from rig import *

one()
update = dns.update.UpdateMessage("earth.", keyring=key())
update.add("www", 300, "A", "192.0.2.1")
assert dns.query.tcp(update, EARTH, 10).rcode() == 0


def load(path, text, number):
    if os.path.exists(path):  # an edit in place keeps the comment that the last load wrote
        text = re.sub(r"; interisland: base .*", open(path).readline().strip(), text)
    open(path, "w").write(re.sub(r"(\sSOA\s+\S+\s+\S+\s+)\d+", rf"\g<1>{number}", text) + "\n")
    print(order("zone load " + path))


def seen():
    return [
        [str(each[0]) for each in ask(EARTH, name).answer] for name in ("www.earth.", "temp.earth.")
    ]


export = order("zone export earth.") + "\nkept.earth. 300 IN A 10.0.0.3\n"
first = export.replace("192.0.2.1\n", "192.0.2.2\n") + "temp.earth. 300 IN A 10.0.0.1\n"
load("mine.zone", first, 3)
copy = open("mine.zone").read()
assert seen() == [["192.0.2.2"], ["10.0.0.1"]]
load(
    "mine.zone",
    first.replace("192.0.2.2\n", "192.0.2.3\n") if "--control" in sys.argv else export,
    4,
)
saved = seen()
assert saved[0] != ["192.0.2.2"]
load("early.zone", first + "a.earth. 300 IN A 10.0.0.2", 5)
load("copy.zone", copy + "b.earth. 300 IN A 10.0.0.2", 5)
verdict(
    seen() == saved, f"www and temp were saved as {saved}; after the copy's load they are {seen()}"
)
