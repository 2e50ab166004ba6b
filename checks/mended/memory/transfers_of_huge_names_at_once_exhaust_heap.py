"""Input: A gateway of 256 MiB has a name of 16 MB. Twelve secondaries at once ask for an AXFR, three times.
Then an update deletes a name of 190,000 records, and 24 at once ask for an IXFR, three times.
Fault: Most AXFRs were refused, and in some runs the gateway ended with OutOfMemoryError.
Right: Every AXFR is whole. An IXFR may be refused, but one alone is whole, and the gateway goes on.
Promises: L7, L20, N13.
Run from the root of a checkout. Exits 1 while the fault is there."""
from stress_rig import *


def transfers(count, kind):
    said = at_once(
        count, lambda _: sh(f"dig +time=60 -y {keytext()} @{EARTH} earth. {kind} +noall +stats")
    )
    whole = sum("XFR size" in each for each in said)
    print(kind, whole, "of", count, "are whole, at a peak of", peak(node))
    if not serves_own(node):
        verdict(False, f"{kind}: the gateway died: {last_words(node)}")
    return whole


words = " ".join(["a" * 249] * 40)
node = lone(256, {"earth.": f"$GENERATE 1-1600 z TXT $ {words}\n$GENERATE 1-190000 c TXT $\n"})
full = [transfers(12, "AXFR") for _ in range(3)]
steps = f"IXFR={serial(EARTH, 'earth.')}"
message = dns.update.UpdateMessage("earth.", keyring=key())
message.delete("c")
assert dns.query.tcp(message, EARTH, 30).rcode() == 0
for _ in range(3):
    transfers(24, steps)
verdict(full == [12] * 3 and transfers(1, steps) == 1, f"whole AXFRs: {full}")
