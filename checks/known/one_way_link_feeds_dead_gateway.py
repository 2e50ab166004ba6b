"""Input: Earth sends straight to Mars, and Mars answers by way of an orbiter, so each contact is one-way. Mars has three gateways and no station,
and Earth lists all three. Changes flow. Then the gateway that Earth lists first is killed, and Earth saves an update.
Fault: Mars gets no update and no reply for as long as that one gateway is down, though the other two serve and the plan has a route each way.
Earth sends every datagram, and every repeat from the source, to the dead gateway.
Right: Earth tries another of the addresses. What was on its way comes a round trip later, which here is under a minute.
Promises: B14, B17, F1, N11. docs/design/links.md, "Addresses": "what was on its way is sent again, a round trip later".
Cause: `Link.prepare` calls `UdpConvergenceLayer.silent`, which takes the next address, only when a report is overdue. On a link with no way back
`OutboundSession.expire` awaits none, and `Backlog.unanswered` only looks for another route. Nothing is ever heard from Mars on that link either.
Run from the root of a checkout. Exits 1 while the fault is there. `--control` kills the gateway that Earth lists second."""

from link_rig import *

HOME, ORBITER, GATEWAYS, PATIENCE = (
    "127.43.1.1",
    "127.43.2.1",
    ["127.43.4.1", "127.43.4.2", "127.43.4.3"],
    130,
)
earth = Party("earth", 1, [HOME], {"mars": GATEWAYS, "orbiter": [ORBITER]})
orbiter = Party("orbiter", 2, [ORBITER], {"earth": [HOME], "mars": GATEWAYS}, relay=True)
mars = Party("mars", 4, GATEWAYS, {"earth": [HOME], "orbiter": [ORBITER]}, "--replicate earth.")
federate(
    [earth, orbiter, mars],
    "".join(
        contact(a, b, 0.3, both=False)
        for a, b in [("earth", "mars"), ("mars", "orbiter"), ("orbiter", "earth")]
    ),
)
assert (
    mars.seconds_until("earth.", earth.add_host(), 90) is not None
), "no change flows even before the fault"

mars.kill(GATEWAYS[1 if CONTROL else 0])
mars.leader()
assert wait(mars.is_up, 20), "the other two gateways do not serve"
after = mars.seconds_until("earth.", earth.add_host(), PATIENCE)
say("alarms at Earth:", earth.alarms(), "at Mars:", mars.alarms())
verdict(
    after is not None,
    "with one gateway of three down, an update "
    + (f"took {after} s" if after is not None else f"had not reached Mars after {PATIENCE} s"),
)
