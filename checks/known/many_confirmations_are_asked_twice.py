"""Input: Tharsis holds earth. whole. One host asks, with confirm=true, for 1,000 names that the zone lacks. The link
has no loss, and a round trip of 10 s.
Fault: Every name past the host's first 256 or so is requested twice, and its ticket takes two round trips. The origin
answers those by a late reply. LateReader.take counts a late reply for a whole zone as Arrival.OTHER, never as a
confirmation, so Resolution.decide asks for the name again.
Right: 1,000 requests, and all tickets answered after one round trip.
Promise: T5 and B18 (one request a name), B17 and T7 (answered once the reply has come).
--control asks for the same names from 10 addresses. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from lab import *
from http.client import HTTPConnection

NAMES, hosts = 1000, 10 if "--control" in sys.argv else 1
with scratch() as f:
    islands = {
        "earth": island("earth.", [write_zone(f, "earth.")], nodes=1),
        "tharsis": island("tharsis.", [], ["earth."], nodes=1),
    }
    with lab_up(f, islands, [contact("earth", "tharsis", 5)]) as lab:
        url = lab.nodes("tharsis")[0]["http"]

        def status():
            return http(url + "/v1/status")[1]

        wait_for(
            lambda: http(url + "/v1/lookup?name=warm.earth&confirm=true")[0] == 202,
            10,
            "no verdict: a first ticket",
        )
        wait_for(lambda: status()["tickets_open"] == 1, 10, "no verdict: a first ticket")
        wait_for(lambda: status()["tickets_open"] == 0, 40, "no verdict: a first confirmation")
        before = status()["requests_sent"]
        calls = [
            HTTPConnection(url[7:], source_address=(f"127.0.0.{10 + each}", 0))
            for each in range(hosts)
        ]
        for number in range(NAMES):
            call = calls[number % hosts]
            call.request("GET", f"/v1/lookup?name=n{number}.earth&confirm=true")
            reply = call.getresponse()
            need(reply.status == 202 and reply.read(), "no verdict: no ticket")
        took = wait_for(lambda: status()["tickets_open"] == 0, 120, "the tickets' answers")
        requests = status()["requests_sent"] - before
        print(
            f"{NAMES} names took {requests} requests, and the last ticket {took:.0f} s on a round trip of 10 s"
        )
        sys.exit(0 if requests == NAMES else 1)
