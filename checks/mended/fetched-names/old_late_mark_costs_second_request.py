"""Input: Mars holds earth. whole, 4 s of light away. Earth saves rover.earth. While that change is on its way, two confirmed lookups
of it are made a second apart, and the change answers both. Long after the reply has come, the name is deleted, and one host confirms that.
Fault: That lone lookup is requested twice, and takes two round trips.
Right: One request, and one round trip.
Promises: T5, T7, B18.
Cause: Resolution.wake calls LateTickets.arrived only while some ticket is open, so the name's LATE_TICKETS row outlives its request, for good.
The next confirming ticket for the name is then taken to be late.
With --control the second of the first two lookups is left out.
Run from the root of a checkout. Exits 1 while the fault is there."""
import sys

from lab import *  # first, since rig leaves the checkout's folder
import rig

LIGHT_S = 4
with scratch() as f:
    islands = {
        "earth": island("earth.", [write_zone(f, "earth.")], nodes=1),
        "mars": island("mars.", [write_zone(f, "mars.")], replicate=["earth."], nodes=1),
    }
    with lab_up(f, islands, [contact("earth", "mars", LIGHT_S)]) as lab:
        earth, mars = lab.nodes("earth")[0], lab.nodes("mars")[0]
        assert rig.wait(lambda: lab.serial(mars, "earth.") == 1, 60), "Mars never held earth."
        time.sleep(2 * LIGHT_S + 3)

        def answered(ticket):
            return rig.wait(lambda: http(f"{mars['http']}/v1/tickets/{ticket}")[0] == 200)

        def requests():
            return http(mars["http"] + "/v1/status")[1]["requests_sent"]

        def confirm(rtype):
            code, reply = http(
                f"{mars['http']}/v1/lookup?name=rover.earth&type={rtype}&confirm=true"
            )
            assert code == 202, reply
            return reply["ticket"]

        update = lab.new_update("earth.")
        update.add("rover", 300, "A", "192.0.2.7")
        assert lab.send(earth, update) == 0
        tickets = [confirm("A")]
        time.sleep(1.5)
        tickets += [] if "--control" in sys.argv else [confirm("AAAA")]
        assert all(map(answered, tickets))
        time.sleep(3 * LIGHT_S)
        update = lab.new_update("earth.")
        update.delete("rover")
        assert lab.send(earth, update) == 0 and rig.wait(lambda: lab.serial(mars, "earth.") == 3)
        before, began = requests(), time.monotonic()
        assert answered(confirm("A"))
        sent = requests() - before
        rig.verdict(
            sent == 1,
            f"one confirmed lookup took {sent} requests and {time.monotonic() - began:.1f} s; a round trip is {2 * LIGHT_S} s",
        )
