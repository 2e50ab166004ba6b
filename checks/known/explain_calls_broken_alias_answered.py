"""Input: The zone earth. has `shop CNAME shop.example.com.`, and no island has a resolver for outside names. It also has two aliases that lead to each other.
  Hosts get no address for either, so the operator runs `lookup NAME --explain`.
Fault: For both it says "It is answered from what this island holds", with no remedy. The manual goes on: "If it says that the name is answered, the fault lies with the host".
  Asked for shop.example.com. itself, the same command gives the true cause and its remedy.
Right: The verdict says that the chain ends at a name in no island's zone, or that it loops.
Promises: O13; docs/guide/troubleshooting.md, "Ask why".
Cause: Walk.run ends both chains with Status.OK, and Explanation.verdict takes that for an answer without looking whether it has the type asked for.
Run from the root of a checkout. Exits 1 while the fault is there. With `--control` both aliases lead to a name that has an address."""
import sys

from rig import *

ends = ("ns", "ns") if "--control" in sys.argv else ("shop.example.com.", "www")
one({"earth.": "shop CNAME {}\nwww CNAME web\nweb CNAME {}\n".format(*ends)})
wrong = 0
for name in ("shop.earth.", "www.earth."):
    has_address = any(rrset.rdtype == 1 for rrset in ask(EARTH, name).answer)
    said = sh(f"{II} lookup {name} --explain --server http://{EARTH}:8053")
    print(said)
    assert "suffix:" in said, said
    wrong += has_address != ("It is answered from" in said)
verdict(not wrong, f"{wrong} of 2 names that give hosts no address are explained as answered")
