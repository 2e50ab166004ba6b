"""Input: Mars holds earth. whole, 10 s of light away. A host there looks up rover.earth. AAAA with confirm=true. While
Earth's denial is on its way back, Earth saves rover.earth. A. A second later, a host at Mars looks that up with confirm=true.
Fault: The second ticket is answered nxdomain, by the denial that Earth wrote before the name was saved and before this
lookup was made. The origin is never asked for it, and the ticket is spent sooner than light could go there and back.
Right: A confirmed lookup shows a name that its origin had saved before the lookup was made.
Promises: docs/reference/http.md (with confirm=true "its origin is asked"), and CONFIRMED_DS_IS_NOT_DENIED in docs/design/testing.md.
P7 (one request a name) pulls the other way, and would need this exception.
Cause: Partials.want drops `confirm`, and Origin.ask joins the new waiter to a request that has already been sent.
With --control, the first lookup is left out.
Run from the root of a checkout. Exits 1 while the fault is there."""
import sys

from lab import *  # first, since rig leaves the checkout's folder
import rig  # noqa: F401

LIGHT_S = 10
with scratch() as f:
    islands = {
        "earth": island("earth.", [write_zone(f, "earth.")], nodes=1),
        "mars": island("mars.", [write_zone(f, "mars.")], replicate=["earth."], nodes=1),
    }
    with lab_up(f, islands, [contact("earth", "mars", LIGHT_S)]) as lab:
        earth, mars = lab.nodes("earth")[0], lab.nodes("mars")[0]
        wait_for(lambda: lab.serial(mars, "earth.") == 1, 60, "Mars holds earth.")
        time.sleep(2 * LIGHT_S + 3)  # the islands have met

        def confirm(rtype: str) -> str:
            code, reply = http(
                f"{mars['http']}/v1/lookup?name=rover.earth&type={rtype}&confirm=true"
            )
            need(code == 202, f"no ticket: {code} {reply}")
            return reply["ticket"]

        if "--control" not in sys.argv:
            confirm("AAAA")
        time.sleep(1.6 * LIGHT_S)
        update = lab.new_update("earth.")
        update.add("rover", 300, "A", "192.0.2.7")
        need(lab.send(earth, update) == 0, "the update was refused")
        time.sleep(1)
        asked, ticket = time.monotonic(), confirm("A")

        def read():
            return http(f"{mars['http']}/v1/tickets/{ticket}")

        wait_for(lambda: read()[0] == 200, 6 * LIGHT_S, "the ticket is answered")
        answer = read()[1]
        print(
            f"a name that was saved 1 s before its confirmed lookup is {answer['status']} at serial {answer.get('serial')},"
            f" {time.monotonic() - asked:.1f} s later; a round trip takes {2 * LIGHT_S} s"
        )
        sys.exit(0 if answer["status"] == "ok" else 1)
