"""Input: Two islands have one contact of 10 Gbit/s that lasts for 300 years, for "always". An HDTN plan with the rate
0 ("no limit") that lasts for over 2.4 years is the same, and so is 300 Mbit/s until the year 9999.
Fault: The plan is accepted, and nothing is ever sent: no update, heartbeat or request. Window.bytesLeft saturates at the
largest long, so the difference of two, which Backlog.ownRoom takes for the room on the link, is always 0.
Right: The update arrives and the ticket is answered within seconds.
Promise: F1 and B14, B6; docs/reference/configuration.md (rates up to 10^12, times up to 9999) and O12.
--control ends the contact after 30 years. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from lab import *

years = 30 if "--control" in sys.argv else 300
with scratch() as f:
    islands = {
        "earth": island(
            "earth.", [write_zone(f, "earth."), write_zone(f, "library.earth.")], nodes=1
        ),
        "luna": island("luna.", [], ["earth."], nodes=1),
    }
    with lab_up(
        f, islands, [contact("earth", "luna", 0.1, 0, years * 365 * DAY, bits_per_s=10**10)]
    ) as lab:
        luna = lab.nodes("luna")[0]
        lab.post_edits("earth", b'{"zone": "earth.", "add": ["www.earth. 300 IN A 10.0.0.2"]}\n')

        def state():
            return (
                lab.serial(luna, "earth."),
                http(luna["http"] + "/v1/lookup?name=ns.library.earth")[0],
            )

        end = time.monotonic() + 30
        while state() != (2, 200) and time.monotonic() < end:
            time.sleep(0.2)
        print("alarms:", http(luna["http"] + "/v1/status")[1]["alarms"])
        serial, code = state()
        print(
            f"Luna has serial {serial} of 2, and its miss gives {code}; Earth has sent {lab.link('earth', 'luna')['bundles']} bundles"
        )
        sys.exit(0 if (serial, code) == (2, 200) else 1)
