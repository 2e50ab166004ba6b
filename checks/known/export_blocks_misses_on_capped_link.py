"""Input: A shore with two zones, and a ship on a link with `max_bytes_per_day = 600000`. The ship holds 400 fetched names of one zone. The shore changes
them all, which is more than the cap allows, so those changes wait under `link-capped`. A miss in the other zone is answered at once, from the cap's last
quarter. The shore's operator now gives `link export ship`, as the guide advises for a link that is too thin for a backlog. The drive is still on its way.
Fault: The export alone makes the shore send the waiting changes by the capped link, as if they were replies. They use up the quarter that is kept for
misses, and every later reply queues behind the rest of them. No miss on the ship is answered until the drive arrives, or for days.
Right: A later miss in the other zone is answered within seconds, as before the export.
Cause (by reading): while a file is filled, `StreamTransport.room` and `isRationed` tell the writers that there is no cap, so `ReplyPace.next` writes all
changes of held names into the stream of the channel `REPLY`. That is read in order, and `Budget.Leave.admits` counts all of it as urgent.
Run from the root of a checkout. Exits 1 while the fault is there. `--control` leaves the export out."""
from link_rig import *

A, B, NAMES, PATIENCE = "127.48.1.1", "127.48.9.1", 400, 45
link = Link(A, B, 0.3)
shore = Party(
    "shore",
    1,
    [A],
    {"ship": [link.address(B)]},
    "--suffix shore.,port.",
    "".join(f"n{n} TXT old\n" for n in range(NAMES)),
)
ship = Party("ship", 9, [B], {"shore": [link.address(A)]})


def second_zone():
    return open("shore/z/port.zone", "w").write(
        HEAD.format("port.", 1) + "".join(f"p{n} A 192.0.2.{n}\n" for n in range(9))
    )


federate(
    [shore, ship],
    contact("shore", "ship", 0.3, 256_000, more="max_bytes_per_day=600000"),
    second_zone,
)


def seconds_to_answer(name, rtype="A"):
    began = time.monotonic()
    return (
        round(time.monotonic() - began, 1)
        if wait(lambda: ask(B, name, rtype).answer, PATIENCE)
        else None
    )


assert seconds_to_answer("p0.port.") is not None, "no miss is answered"
open("names", "w").write("".join(f"n{n}.shore.\n" for n in range(NAMES)))
say(ship.order("preload names").splitlines()[-1])
assert wait(
    lambda: all(ask(B, f"n{n}.shore.", "TXT").answer for n in range(NAMES)), 40
), "the names were not fetched"


def sent():
    return shore.status(A)["post"]["neighbours"][0]["sent_bytes"]


def key_text():
    return " ".join(f'"{os.urandom(125).hex()}"' for _ in range(12))


shore.update([[f"n{n}.shore. 300 IN TXT {key_text()}"] for n in range(NAMES)])
assert wait(lambda: "link-capped" in shore.alarms(), 60), "the cap does not bind"
time.sleep(8)
first = seconds_to_answer("p1.port.")
say(f"under link-capped a miss took {first} s, and the shore has sent {sent()} bytes")
assert first is not None, "the cap's last quarter does not serve even without an export"

if not CONTROL:
    say(shore.order("link export ship drive").splitlines()[-1])
time.sleep(8)
took = seconds_to_answer("p2.port.")
say(f"the shore has sent {sent()} bytes")
verdict(
    took is not None,
    "the next miss "
    + (f"took {took} s" if took is not None else f"was not answered in {PATIENCE} s"),
)
