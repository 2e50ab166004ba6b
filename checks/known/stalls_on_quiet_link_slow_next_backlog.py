"""Input: Two islands on a link of 2 Mbit/s with a light time of 5 s, which loses nothing. Six small changes of 10 kB cross it, some seconds apart.
In the middle of each, the path stalls for 2 s and then delivers all that it held, as it does when the receiver pauses. Later a backlog of 1 MB follows on a sound link.
Fault: The backlog leaves at 1% of the rate, and takes minutes in place of ten seconds. Each step back up takes two round trips, which is an hour and a half at 22 light minutes.
The stalls may lie days apart: a long hop never forgets its samples.
Right: The backlog arrives within a few round trips.
Promises: Y14. docs/design/links.md, "A link that differs from the plan": under four fifths must come "for over a second".
Cause: `RateMeter.read` gives no sample for a flow of under 16 packets unless it was held up. So on a quiet link `RateFinder.samples` collects only the stalls,
and any four of them begin a trial at the rate that came. The trial then passes, since the link is sound.
Run from the root of a checkout. Exits 1 while the fault is there. `--control` leaves out the stalls."""

from link_rig import *

A, B, LIGHT, STALL, PATIENCE = "127.43.1.1", "127.43.4.1", 5, 2, 60
link = Link(A, B, LIGHT)
earth = Party("earth", 1, [A], {"mars": [link.address(B)]})
mars = Party("mars", 4, [B], {"earth": [link.address(A)]}, "--replicate earth.")
federate([earth, mars], contact("earth", "mars", LIGHT))
assert (
    mars.seconds_until("earth.", earth.add_host(), 60) is not None
), "no change flows even before the fault"

large = until = 0


def stall(datagram, source):
    global large, until
    if source == A and len(datagram) > 1300 and not CONTROL:
        large += 1
        until = time.monotonic() + STALL if large == 6 else until
    return [(max(0, until - time.monotonic()) if source == A else 0, datagram)]


sound, link.fate = link.fate, stall
for _ in range(6):
    large = 0
    last = earth.update(
        [[f'b{os.urandom(5).hex()}.earth. 300 IN TXT "{os.urandom(95).hex()}"' for _ in range(100)]]
    )
    time.sleep(STALL + 2)
link.fate = sound
assert mars.seconds_until("earth.", last, 60) is not None, "the small changes do not arrive"
time.sleep(2 * LIGHT)

last = earth.add_bulk(1000)
took = mars.seconds_until("earth.", last, PATIENCE)
rate = earth.status(A)["post"]["neighbours"][0]["bits_per_s"]
verdict(
    took is not None,
    (
        f"1 MB took {took} s"
        if took is not None
        else f"Mars was at serial {serial(B, 'earth.')} of {last} after {PATIENCE} s"
    )
    + f" on a sound link, and Earth's rate is {rate} bit/s",
)
