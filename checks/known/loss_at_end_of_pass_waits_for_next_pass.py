"""Input: Earth and Mars have two ways: a direct pass once a day, 6 light seconds long, and a relay that is always open and takes 8 s.
The direct link fades 7 s before the end of its pass, and Earth saves an update in that time. After the pass Earth saves another.
Fault: Neither update reaches Mars until the next day's pass, though the relay is open, and Mars's acknowledgements tell Earth of the gap through it.
There is no alarm at first. The stream is in order, so the one lost packet holds up all that follows. With an announced blackout in between, that is two weeks.
Right: Earth sends the packet again by the relay, a planned round trip and at most 90 s after it left.
Promises: F8 ("a failed link is routed round"), F7, B14. docs/design/links.md, "The source".
Cause: `Timing.answer` finds that the report on that packet can come only in the next pass, so `OutboundSession.expire` keeps it in flight.
`RetransmitTimer.watch` starts no wait while a packet is in our own custody, whatever the other island's acknowledgements show.
Run from the root of a checkout. Exits 1 while the fault is there. `--control` has no later pass in the plan, and the same fade."""

from link_rig import *

A, R, B, LIGHT, PATIENCE = "127.43.1.1", "127.43.2.1", "127.43.4.1", 6, 105
END = int(time.time()) + 60
link, up, down = Link(A, B, LIGHT), Link(A, R, 4, port=5557), Link(R, B, 4, port=5558)
earth = Party("earth", 1, [A], {"mars": [link.address(B)], "orbiter": [up.address(R)]})
orbiter = Party(
    "orbiter", 2, [R], {"earth": [up.address(A)], "mars": [down.address(B)]}, relay=True
)
mars = Party(
    "mars", 4, [B], {"earth": [link.address(A)], "orbiter": [down.address(R)]}, "--replicate earth."
)
until = time.strftime("until=%Y-%m-%dT%H:%M:%SZ", time.gmtime(END)) if CONTROL else ""
federate(
    [earth, orbiter, mars],
    contact("earth", "mars", LIGHT, start=END - 8 * 3600, lasts_s=8 * 3600, more=until)
    + contact("earth", "orbiter", 4)
    + contact("orbiter", "mars", 4),
)
assert (
    mars.seconds_until("earth.", earth.add_host(), END - 8 - time.time()) is not None
), "no change flows before the pass ends"

time.sleep(max(0, END - 7 - time.time()))
lost = []
link.fate = lambda datagram, source: lost.append(source) or []
earth.add_host()
assert time.time() < END - 5, "the update came too late for the pass"
time.sleep(END + 3 - time.time())
assert A in lost, "nothing left in the fade"
last = earth.add_host()
took = mars.seconds_until("earth.", last, PATIENCE)
say("alarms at Earth:", earth.alarms(), "at Mars:", mars.alarms())
verdict(
    took is not None,
    f"an update saved after the pass took {took} s"
    if took is not None
    else f"Mars was at serial {serial(B, 'earth.')} of {last}, {PATIENCE} s after the pass, beside a way of 8 s",
)
