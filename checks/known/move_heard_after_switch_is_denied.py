"""Input: Earth and Mars run the last 0.4. Earth, the authority, holds depot.mars., and Mars has the zone mars. above it and a
whole replica of depot.mars. Mars switches to 0.5, so their link pauses. Earth then gives the suffix to Mars, by the steps
of 0.4, and switches too. The order reaches Mars only now. Any order that is still on a slow link at the switch does the same.
Fault: Mars drops its replica, raises no `zone-awaited`, and answers NXDOMAIN from mars. for www.depot.mars., which has
existed all along. That lasts until an operator adds the zone's file. A ticket that waited for one of its names is
answered `nxdomain` too.
Right: Until the new island has the file, the zone's names miss and are not denied, and their tickets wait.
Promises: M3, M4, A8 and V16; the guide's "A move that began under 0.4".
Cause: DeedsStep awaits only the zones that were known to be on their way at the conversion. An entry of 0.4 that arrives
later makes a deed of generation 0 with no giver, and Taking.take then closes the suffix but awaits no zone.
With --control, Mars hears the order before it switches.
Run from the root of a checkout. Exits 1 while the fault is there."""
from recovery_rig import *

ZONE, NAME = "depot.mars.", "www.depot.mars."
zones = [write_zone(D, "earth."), write_zone(D, ZONE, "www A 10.0.0.1")]
both = Lab(
    {
        "earth": island("earth.", zones, nodes=1) | {"suffixes": ["earth.", ZONE]},
        "mars": island("mars.", [write_zone(D, "mars.")], [ZONE], nodes=1),
    },
    [contact("earth", "mars", 0.2)],
    old=True,
)
assert values(both.query("mars", NAME)) == ["10.0.0.1"]


def give():
    entries = both.order("earth", "party", "export", "earth", "mars")
    lines = [
        line
        if not line.startswith("suffixes")
        else 'suffixes = ["earth."]'
        if "earth." in line
        else f'suffixes = ["mars.", "{ZONE}"]'
        for line in entries.splitlines()
    ]
    (D / "party.toml").write_text("\n".join(lines) + "\n")
    both.order("earth", "party", "add", "party.toml")
    assert wait(lambda: "zone-moved" in both.alarms("earth")), both.alarms("earth")


def ticket():
    code, reply = both.get("mars", f"/v1/lookup?name=late.{ZONE}&confirm=true")
    assert code == 202, reply
    return reply["ticket"]


if CONTROL:
    give()
    assert wait(lambda: both.query("mars", NAME).rcode() == dns.rcode.SERVFAIL)
    both.order("mars", "upgrade")
else:
    both.order("mars", "upgrade")
    both.add("earth", ZONE, f"late.{ZONE} 300 IN A 10.0.0.2")
    give()
waiting = ticket()
both.order("earth", "upgrade")
assert wait(
    lambda: any(
        line.startswith("mars") and ZONE in line
        for line in both.order("mars", "party", "list").splitlines()
    ),
    90,
), "Mars never heard of the move"

time.sleep(8)
reply = both.query("mars", NAME)
code, status = (
    dns.rcode.to_text(reply.rcode()),
    both.get("mars", f"/v1/tickets/{waiting}")[1]["status"],
)
verdict(
    code == "SERVFAIL" and status == "pending",
    f"before it has the file, Mars gives {code} from {stamps(reply)} for {NAME}; the ticket reads {status}; alarms: {both.alarms('mars')}",
)
