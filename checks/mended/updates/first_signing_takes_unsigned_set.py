"""Input: a host is appended to a signed file. It is given to `zone add`, or to `zone load` of a zone that was not signed.
Fault: both are taken with no warning, and the set is served with no signature.
Right: they are refused, as the same file is for a zone that was already signed.
Promises: U11.
Cause: Signatures.check passes over a first signing on purpose, and `zone add` has no such test.
With --control the host is added before the signing.
Run from the root of a checkout. Exits 1 while the fault is there."""
import sys

from clients_rig import *

one({"earth.": "", "load.earth.": ""})
bare = []
for how in "add", "load":
    zone = how + ".earth."
    host = f"new.{zone} 300 A 10.0.0.2\n"
    pathlib.Path("z").write_text(HEAD.format(zone, 2) + host * ("--control" in sys.argv))
    sh(
        f"dnssec-keygen -a 13 -f KSK {zone}; dnssec-signzone -S -z -o {zone} z; echo '{host}' >>z.signed"
    )
    order(f"zone {how} z.signed")
    bare += [how] * (len(ask(EARTH, "new." + zone, want_dnssec=True).answer) == 1)
verdict(not bare, f"served with no signature after: {bare}")
