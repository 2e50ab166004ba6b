"""Input: Mars holds earth. whole, 5 s of light away. A host looks up rover.earth. A with confirm=true. While Earth's denial is on
its way back, Earth saves the name. A second later the same host makes the same confirmed lookup again.
Fault: It is given its first ticket again, which reads nxdomain by a denial written before the name was saved and before this lookup.
Right: A confirmed lookup shows a name that its origin had saved before the lookup was made, as it now does for any other host or type.
Promises: T7; CONFIRMED_NAME_IS_NOT_DENIED in checks/README.md.
Cause: LateTickets.waits is called only for a new ticket. BatchingIssuer's repeat, and Tickets for a pending one, note nothing.
With --control the first lookup is for AAAA, so the second gets a ticket of its own.
Run from the root of a checkout. Exits 1 while the fault is there."""
import sys

from lab import *  # first, since rig leaves the checkout's folder
import rig

LIGHT_S = 5
with scratch() as f:
    islands = {
        "earth": island("earth.", [write_zone(f, "earth.")], nodes=1),
        "mars": island("mars.", [write_zone(f, "mars.")], replicate=["earth."], nodes=1),
    }
    with lab_up(f, islands, [contact("earth", "mars", LIGHT_S)]) as lab:
        earth, mars = lab.nodes("earth")[0], lab.nodes("mars")[0]
        assert rig.wait(lambda: lab.serial(mars, "earth.") == 1, 60), "Mars never held earth."
        time.sleep(2 * LIGHT_S + 3)

        def confirm(rtype):
            code, reply = http(
                f"{mars['http']}/v1/lookup?name=rover.earth&type={rtype}&confirm=true"
            )
            assert code == 202, reply
            return reply["ticket"]

        first = confirm("AAAA" if "--control" in sys.argv else "A")
        time.sleep(1.4 * LIGHT_S)
        update = lab.new_update("earth.")
        update.add("rover", 300, "A", "192.0.2.7")
        assert lab.send(earth, update) == 0
        time.sleep(1)
        second = confirm("A")

        def read():
            return http(f"{mars['http']}/v1/tickets/{second}")

        assert rig.wait(lambda: read()[0] == 200, 6 * LIGHT_S), "the ticket was never answered"
        status = read()[1]["status"]
        rig.verdict(
            status == "ok",
            f"a name saved 1 s before its confirmed lookup is {status}; the ticket is {'the earlier' if first == second else 'a new'} one",
        )
