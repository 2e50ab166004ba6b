"""Input: Two islands on a link of 2 Mbit/s with a light time of 5 s. A backlog of about 8 MB crosses it. In a fade of 5 s the link loses every datagram
for 2 s, and then 98% of them at random. Before and after it loses none.
Fault: A round trip after the fade the sender drops to a few percent of the rate, and keeps to that. The backlog takes several times as long
as after a total cut of the same 5 s. Each step back up takes two round trips, so at Mars's delay one fade slows the link for hours,
and later backlogs and replies with it. `link-lossy` then blames a link that loses nothing.
Right: Random loss slows nothing: the backlog arrives about as soon as after a cut.
Promises: Y14, F8. docs/design/links.md, "A link that differs from the plan".
Cause: `RateFinder.watch` begins a trial of the rate that came, and `judge` keeps it if the loss then falls. On a long hop the trial leaves
a round trip after the loss. So any fade that is shorter than a round trip has ended by then, and the trial always passes.
Run from the root of a checkout. Exits 1 while the fault is there. `--control` loses every datagram in those 5 s."""

from link_rig import *

A, B, LIGHT, FADE, PATIENCE = "127.43.1.1", "127.43.4.1", 5, 5, 115
link = Link(A, B, LIGHT)
earth = Party("earth", 1, [A], {"mars": [link.address(B)]})
mars = Party("mars", 4, [B], {"earth": [link.address(A)]}, "--replicate earth.")
federate([earth, mars], contact("earth", "mars", LIGHT))
assert (
    mars.seconds_until("earth.", earth.add_host(), 60) is not None
), "no change flows even before the fault"

large, faded_at = 0, None


def fade(datagram, source):
    global large, faded_at
    large += source == A and len(datagram) > 1300
    if large == 500 and not faded_at:
        faded_at = time.monotonic()
    inside = source == A and faded_at and time.monotonic() < faded_at + FADE
    return (
        []
        if inside and (CONTROL or time.monotonic() < faded_at + 2 or random.random() < 0.98)
        else [(0, datagram)]
    )


link.fate = fade
last = earth.add_bulk(8000)
assert wait(lambda: faded_at, 30), "the backlog does not leave"
rates = []


def rate():
    return rates.append(earth.status(A)["post"]["neighbours"][0]["bits_per_s"])


arrived = wait(
    lambda: rate() or time.sleep(0.4) or mars.has("earth.", last),
    faded_at + PATIENCE - time.monotonic(),
)
took = round(time.monotonic() - faded_at)
say("alarms at Earth:", earth.alarms())
verdict(
    arrived and took < 90,
    (
        f"the backlog had arrived {took} s after the fade began"
        if arrived
        else f"Mars was at serial {serial(B, 'earth.')} of {last}, {took} s after the fade began"
    )
    + f"; the lowest rate was {min(rates)} bit/s",
)
