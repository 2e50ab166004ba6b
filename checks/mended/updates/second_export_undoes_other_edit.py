"""Input: A zone has had an update. Two operators export it at one version. The first adds a TXT record at the apex, and loads.
The second adds another TXT record there, raises the serial by two, and loads without --force. With --deletion, the first only deletes a host.
Fault: The second load succeeds, and deletes the first's record, or brings the deleted host back.
Right: It is refused. The files made no same addition and changed no same record, which are the manual's only exceptions.
Promises: KL2 (B13, O2); docs/guide/administration.md, "another file's load came after the export: The load is refused".
Cause: LaterLoads.areContinuedBy takes any addition to the same set as a new value, and requireKept guards no deletion.
With --control, the first adds a host.
Run from the root of a checkout. Exits 1 while the fault is there."""
import sys

from known_rig import *

ZONE = "earth."
federation({"earth": ({ZONE: '@ TXT "v=spf1 -all"\nold A 10.0.0.9'}, "")})
number = update("earth", ZONE, "www.earth. 300 IN A 192.0.2.1")


def load(text, number):
    open("edited.zone", "w").write(re.sub(r"(\sSOA\s+\S+\s+\S+\s+)\d+", rf"\g<1>{number}", text))
    return attempt("earth", "zone load edited.zone")


first, second = (do("earth", f"zone export {ZONE}") for _ in range(2))
if CONTROL:
    first += "alpha.earth. 300 IN A 10.0.0.1\n"
elif "--deletion" in sys.argv:
    first = re.sub(r"old.*\n", "", first)
else:
    first += 'earth. 300 IN TXT "mail-verification=1"\n'
assert load(first, number + 1)[0] == 0


def seen():
    return (look("earth", ZONE, "TXT"), look("earth", "old.earth."))


before = seen()
code, _, _ = load(second + 'earth. 300 IN TXT "site-verification=2"\n', number + 2)
verdict(
    code != 0, f"the second export's load exited with {code}; before: {before}; after: {seen()}"
)
