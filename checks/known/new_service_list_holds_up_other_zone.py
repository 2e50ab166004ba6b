"""Input: One transaction registers 20,000 DNS-SD instances: for each a PTR record at _http._tcp, and a new name below that.
Another client updates another zone.
Fault: That client's updates wait for many seconds.
Right: They are acknowledged within 2 s.
Promise: U7.
Cause: Each new name copies its parent's entry, and Pieces.cut weighs the parent as it was before the transaction.
With --control, the new names lie beside the list. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
import threading
from lab import *

HOSTS, OTHER = "hosts.earth.", "other.earth."
LIST = "_http._tcp." + HOSTS
PARENT = HOSTS if "--control" in sys.argv else LIST


def line(zone, *records):
    return json.dumps({"zone": zone, "add": records}).encode() + b"\n"


with scratch() as f:
    earth = island("earth.", [write_zone(f, HOSTS), write_zone(f, OTHER)], nodes=1)
    with lab_up(f, {"earth": earth}) as lab:
        names = [f"instance-number-{i}.{PARENT}" for i in range(20_000)]
        records = [f"{LIST} 60 IN PTR {n}" for n in names] + [f"{n} 60 IN TXT a" for n in names]
        upload = threading.Thread(target=lab.post_edits, args=("earth", line(HOSTS, *records)))
        upload.start()
        waits = []
        while upload.is_alive():
            began = time.monotonic()
            lab.post_edits("earth", line(OTHER, f"{len(waits)}.{OTHER} 300 IN TXT x"))
            waits.append(time.monotonic() - began)
            time.sleep(0.05)
        print(f"the longest wait of {len(waits)} updates of the other zone was {max(waits):.1f} s")
        sys.exit(1 if max(waits) > 2 else 0)
