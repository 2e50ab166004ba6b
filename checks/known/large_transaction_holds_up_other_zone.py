"""Input: A transaction of 1,200,000 edits goes into hosts.earth. Meanwhile one client posts two small lines in one call,
for hosts.earth. and for its reverse zone, as a DHCP hook does. Another client updates only the reverse zone.
Fault: The second client's updates wait until the large transaction has ended, though it is not in their zone.
Right: They are acknowledged as quickly as they are without the two-line call.
Promise: U7.
Cause: Updater.apply puts a call's lines for several zones into one request, and RequestQueue.hold adds all the zones of a
held request to heldZones, which then holds every later request of the node for any of them.
With --control, the two-line call is left out.
Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
import threading
from lab import *

HOSTS, REVERSE = "hosts.earth.", "10.in-addr.arpa."
with scratch() as f:
    earth = island("earth.", [write_zone(f, HOSTS), write_zone(f, REVERSE)]) | {
        "suffixes": ["earth.", REVERSE]
    }
    with lab_up(f, {"earth": earth}) as lab:

        def line(zone, *records):
            return json.dumps({"zone": zone, "add": records}).encode() + b"\n"

        large = line(HOSTS, *(f"host-{i}.{HOSTS} 300 IN A 10.0.0.1" for i in range(1_200_000)))
        upload = threading.Thread(target=lab.post_edits, args=("earth", large))

        def hook() -> None:
            while upload.is_alive() and "--control" not in sys.argv:
                lab.post_edits(
                    "earth",
                    line(HOSTS, f"new.{HOSTS} 300 IN A 10.0.0.2")
                    + line(REVERSE, f"2.0.0.{REVERSE} 300 IN PTR new.{HOSTS}"),
                )
                time.sleep(0.2)

        upload.start()
        threading.Thread(target=hook, daemon=True).start()
        waits = []
        while upload.is_alive():
            began = time.monotonic()
            lab.post_edits("earth", line(REVERSE, f"{len(waits)}.{REVERSE} 300 IN TXT x"))
            waits.append(time.monotonic() - began)
            time.sleep(0.05)
        print(
            f"the longest wait of {len(waits)} small updates of the other zone was {max(waits):.1f} s"
        )
        sys.exit(1 if max(waits) > 2 else 0)
