"""Input: a ticket for fat.lib.earth. A is answered. Earth then adds 600 KB of TXT records to that name. The link stays open.
Fault: the ticket gives 503 "read it again later" at every read, its inbox gives 503 too, and reads request the name again and again.
Right: it reads `refused`, as a new ticket for the name does (docs/reference/misses.md, Limits), and the inbox goes on.
Promise: T4 (an answered ticket is kept for 30 days), B17, B18.
Cause: the origin's refusal reaches only pending tickets (Resolution.decide). LookupRoutes.describe shows it only if the ticket was homeless when answered.
--control adds 300 KB. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from lab import *

NAME = "fat.lib.earth."
with scratch() as f:
    zones = [
        write_zone(f, "earth."),
        write_zone(f, "lib.earth.", "fat A 10.0.0.1", "www A 10.0.0.2"),
    ]
    islands = {"earth": island("earth.", zones, nodes=1), "mars": island("mars.", [], nodes=1)}
    with lab_up(f, islands, [contact("earth", "mars", 0.3)]) as lab:
        mars = lab.nodes("mars")[0]
        url = mars["http"]
        token = {"Authorization": "Bearer " + lab.endpoints["token"]}

        def requests():
            return http(url + "/v1/status", **token)[1]["requests_sent"]

        def answered_ticket(name):
            ticket = url + "/v1/tickets/" + http(url + "/v1/lookup?name=" + name)[1]["ticket"]
            wait_for(lambda: http(ticket)[0] == 200, 60, "no verdict: the first fetch")
            return ticket

        ticket = answered_ticket(NAME)
        answered_ticket("www.lib.earth.")
        count = 1250 if "--control" in sys.argv else 2500
        adds = [f'{NAME} 300 IN TXT "{i}{"x" * 240}"' for i in range(count)]
        lab.post_edits("earth", json.dumps({"zone": "lib.earth.", "add": adds}).encode() + b"\n")
        wait_for(
            lambda: stamps(lab.ask(mars, "www.lib.earth.")).get("lib.earth.") == 2,
            60,
            "no verdict: the change",
        )
        before = requests()
        codes = []
        for _ in range(10):
            time.sleep(3)
            codes.append(http(ticket)[0])
        inbox = http(url + "/v1/inbox?after=0")[0]
        print(
            f"the ticket gave {codes}, its inbox {inbox}, and the name was requested {requests() - before} times"
        )
        sys.exit(0 if codes[-1] == 200 and inbox == 200 else 1)
