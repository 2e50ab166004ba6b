"""Input: A ship with a station, behind a NAT that forgets a flow after 30 s with nothing from inside. The link is 0.3 s long and idle.
The shore saves an update 35 s after the ship's last bundle.
Fault: The ship's keepalives never leave the station, so the NAT has closed. The update waits until the ship next has a bundle to send.
Right: A keepalive every 25 s holds the NAT open, and the update arrives at once.
Promises: Y16. docs/design/links.md, "Behind a NAT" and "A station".
Cause: `Station.run` passes on only what `Bundle.decode` takes, and a keepalive is four zero bytes.
Run from the root of a checkout. Exits 1 while the fault is there. `--control` leaves out the station."""

from link_rig import *

A, B, STATION = "127.43.1.1", "127.43.9.1", "127.43.9.9"
EDGE = B if CONTROL else STATION
link = Link(A, EDGE, 0.3)
opened_at = bundle_at = time.monotonic()


def nat(datagram, source):
    global opened_at, bundle_at
    if source == EDGE:
        opened_at = time.monotonic()
        bundle_at = opened_at if len(datagram) > 4 else bundle_at
    return [(0, datagram)] if time.monotonic() - opened_at < 30 else []


link.fate = nat
if not CONTROL:
    bg(
        f"{II} station --listen {STATION}:4556 --neighbour {link.address(A)} --gateways {B}:4556",
        "station.log",
    )
shore = Party("shore", 1, [A], {"ship": [link.address(EDGE)]})
ship = Party(
    "ship", 9, [B], {"shore": [link.address(A) if CONTROL else STATION]}, "--replicate shore."
)
federate([shore, ship], contact("shore", "ship", 0.3, 512_000))
assert (
    ship.seconds_until("shore.", shore.add_host(), 60) is not None
), "no change flows even at first"
assert wait(lambda: time.monotonic() - bundle_at > 35, 100), "the link is never idle"
took = ship.seconds_until("shore.", shore.add_host(), 90)
verdict(
    took is not None and took < 10,
    f"on an idle link an update took {took} s"
    if took is not None
    else "on an idle link an update had not arrived after 90 s",
)
