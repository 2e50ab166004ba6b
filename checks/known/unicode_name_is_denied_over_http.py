"""Input: The zone lib.earth. has xn--bcher-kva, the IDNA form of bücher. A client asks /v1/lookup, as the dashboard does, for bücher.lib.earth.
Fault: The name is not converted, so another name is looked up and the client is told `nxdomain`.
Right: The client gets the record, or a 400 that tells it to write the name in ASCII.
K40. Promises: B1, D9.
With --control the client gives the IDNA form. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from lab import *
from urllib.parse import quote

name = "xn--bcher-kva.lib.earth" if "--control" in sys.argv else "bücher.lib.earth"
with scratch() as f:
    with lab_up(
        f,
        {
            "earth": island(
                "earth.", [write_zone(f, "lib.earth.", "xn--bcher-kva A 10.0.0.1")], nodes=1
            )
        },
    ) as lab:
        code, reply = http(lab.nodes("earth")[0]["http"] + "/v1/lookup?name=" + quote(name))
        found = code == 200 and any(record.endswith("10.0.0.1") for record in reply["records"])
        told = code == 400 and any(
            word in reply.lower() for word in ("idna", "ascii", "punycode", "xn--")
        )
        print(f"the lookup gives {code}: {ascii(reply['status'] if code == 200 else reply)}")
        sys.exit(0 if found or told else 1)
