"""Input: Tharsis has `www.tharsis. CNAME cdn.earth.`, and Earth has `cdn.earth. CNAME gone.tharsis.`, which does not
exist. A client at Tharsis looks up www.tharsis. with confirm=true, over a link of 0.1 s that stays up. It also looks up
`out.earth. CNAME hop.tharsis. CNAME absent.earth.` with confirm=true.
Fault: The first lookup gets a ticket, with an expected time of now, that is never answered: it waits for a reply about
one of Tharsis's own names, and no request is sent. `tickets_open` stays at 1, and no alarm is raised. The second, whose
absent name is Earth's, gets NXDOMAIN at once, and Earth is not asked.
Right: The first gets NXDOMAIN, at once or by its ticket. The second gets a ticket.
Promises: B17, T3 and T7.
Cause: Answer.endsAbroad takes the last of `zones` for the zone where the chain ended, but Walk.note lists each zone
only once, so a chain that comes back to a zone ends with another. Partials.want does nothing for an own whole zone.
With --control, the chains do not come back to a zone that they have left.
Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from lab import *

control = "--control" in sys.argv
with scratch() as f:
    earth = write_zone(f, "earth.", "cdn CNAME gone.tharsis.", "out CNAME hop.tharsis.")
    tharsis = write_zone(f, "tharsis.", "www CNAME cdn.earth.", "hop CNAME absent.earth.")
    islands = {
        "earth": island("earth.", [earth], nodes=1),
        "tharsis": island("tharsis.", [tharsis], ["earth."], nodes=1),
    }
    with lab_up(f, islands, [contact("earth", "tharsis", 0.1)]) as lab:

        def call(path):
            return http(lab.nodes("tharsis")[0]["http"] + path)

        home, abroad = ("cdn.earth", "hop.tharsis") if control else ("www.tharsis", "out.earth")
        code, first = call(f"/v1/lookup?name={home}&confirm=true")
        asked = call(f"/v1/lookup?name={abroad}&confirm=true")[0] == 202
        print(code, first)
        for step in range(3):
            time.sleep(7)
            lab.run("skip", "--to", (step + 1) * DAY)
        time.sleep(3)
        if code == 202:
            code, first = call("/v1/tickets/" + first["ticket"])
        status = call("/v1/status")[1]
        print(
            f"after three days the chain that ends at home gives {code} {first['status']}, tickets_open is "
            f"{status['tickets_open']}; Earth was {'' if asked else 'not '}asked to confirm its absent name"
        )
        sys.exit(0 if code == 200 and asked else 1)
