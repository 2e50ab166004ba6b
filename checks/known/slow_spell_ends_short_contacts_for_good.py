"""Input: Two islands with a contact of 256 kbit/s that is open for 4 s in every 6. While a backlog crosses, the path carries only 2.4 kbit/s
for a while, and queues the rest. Then it is sound again for good.
Fault: Earth never sends another packet or report to Mars until its leader is restarted. No update or reply arrives, in any later contact.
This is the cause of the simulation's `streams-stall-after-an-exile`: in both of its seeds the stalled hop has the rate 1,200 bit/s and short contacts.
There, skips of the clock play the part of the slow spell. The key rotations and the length of the cut have nothing to do with it.
Right: The sender tries a higher rate again, and the backlog arrives.
Promises: B14, F1, Y14 ("tries a higher one from time to time").
Cause: `RateFinder` lowers the rate until one full datagram takes longer than a whole contact. `Pacer.readyAt` then finds that nothing fits any window,
not even a small report. The rate is raised or forgotten only in `RateFinder.packetSent` and by reports on packets, so it never changes again.
Run from the root of a checkout. Exits 1 while the fault is there. `--control` cuts the path altogether for that time, in place of slowing it."""

from link_rig import *

A, B, SPELL, PATIENCE = "127.43.1.1", "127.43.4.1", 40, 100
link = Link(A, B, 0.05)
earth = Party("earth", 1, [A], {"mars": [link.address(B)]})
mars = Party("mars", 4, [B], {"earth": [link.address(A)]}, "--replicate earth.")
federate([earth, mars], contact("earth", "mars", 0.05, 256_000, lasts_s=4, every_s=6))
assert (
    mars.seconds_until("earth.", earth.add_host(), 60) is not None
), "no change flows even before the fault"

free_at = 0


def slow(datagram, source):
    global free_at
    now = time.monotonic()
    if source != A:
        return [(0, datagram)]
    if CONTROL or free_at > now + 30:
        return []
    free_at = max(now, free_at) + (len(datagram) + 28) * 8 / 2400
    return [(free_at - now, datagram)]


sound, link.fate = link.fate, slow
last = earth.add_bulk(300)
time.sleep(SPELL)
link.fate, before = sound, link.sent[A]
took = mars.seconds_until("earth.", last, PATIENCE)
rate = earth.status(A)["post"]["neighbours"][0]["bits_per_s"]
say("alarms at Earth:", earth.alarms(), "at Mars:", mars.alarms())
verdict(
    took is not None,
    (
        f"300 kB arrived {took} s after the path was sound again"
        if took is not None
        else f"300 kB had not arrived {PATIENCE} s after the path was sound again"
    )
    + f"; Earth sent {link.sent[A] - before} datagrams in that time, and its rate is {rate} bit/s",
)
