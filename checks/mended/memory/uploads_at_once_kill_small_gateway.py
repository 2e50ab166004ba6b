"""Input: Eight clients (or as many as a number says) at once add a zone over HTTP to a gateway of 256 MiB. Each text has 140,000
records before its SOA, which is within the bound. With --crowd, each of four has its SOA first, and a million records at one name.
Fault: The gateway ends with OutOfMemoryError.
Right: Each is added or refused, and the gateway goes on.
Promises: L4 (HTTP calls use at most a quarter of the heap), L1, L20, N13. By reading it is older than 3fa5ce6d, which mended one upload alone.
Cause: ZoneFiles gives each text the whole of Share.BODY as its own roomBeforeSoa, and charges nothing to the shared account.
For --crowd (suspected), the name that is being built is not charged either.
With --control, the uploads run one after another.
Eight uploads were seen to fail only in a draft of this script. Four with 140,000 different names passed.
Run from the root of a checkout. Exits 1 while the fault is there."""

from stress_rig import *

COUNT = next((int(word) for word in sys.argv if word.isdigit()), 4 if "--crowd" in sys.argv else 8)
node = lone(256)


def add(number):
    zone = f"z{number}.earth."
    head = HEAD.format(zone, 1)
    if "--crowd" in sys.argv:
        text = head + "$GENERATE 1-1000000 h 60 TXT $\n"
    else:
        text = f"$ORIGIN {zone}\n$GENERATE 1-140000 h 60 TXT $\n" + head
    return call(node, "POST", f"/v1/admin/zones/add?zone={zone}", text.encode())[0]


print("statuses:", [add(i) for i in range(COUNT)] if CONTROL else at_once(COUNT, add))
time.sleep(1)
verdict(serves_own(node), f"{COUNT} uploads; the gateway's last words: {last_words(node)}")
