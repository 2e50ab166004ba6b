"""Input: A gateway of 256 MiB has a zone with a million short records at one name, 14 MiB, which is within the limit.
Six clients (or as many as a number says) export that zone at once.
Fault: The gateway ends with OutOfMemoryError.
Right: Each export is whole or is refused, and the gateway goes on, as it does for twelve AXFRs.
Promises: L4, L7, L20, N13. By reading it is older than c1fb6359, which did not reach exports.
Cause (suspected): An export does not read by RecordBatches, so it copies the whole name to the heap, with no charge.
With --control, the exports run one after another.
Run from the root of a checkout. Exits 1 while the fault is there."""

from stress_rig import *

COUNT = next((int(word) for word in sys.argv if word.isdigit()), 6)
node = lone(256, {"earth.": "$GENERATE 1-1000000 h 60 TXT $\n"})


def export(_):
    return order("zone export earth.").count("\n")


print("lines:", [export(i) for i in range(COUNT)] if CONTROL else at_once(COUNT, export))
time.sleep(1)
verdict(serves_own(node), f"{COUNT} exports; the gateway's last words: {last_words(node)}")
