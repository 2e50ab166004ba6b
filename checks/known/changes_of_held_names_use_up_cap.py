"""Input: The satellite guide's link (512 kbit/s), with `max_bytes_per_day = 100000`. The shore has two zones, and the ship holds 600 fetched names of one.
The shore changes them all in one go, as a re-signing or a new key would: about 200 kB. A host on the ship then misses a name of the other zone.
Fault: The changes take the whole cap within seconds, with the quarter that is kept for misses, and more of them stay queued ahead of any reply.
No miss is answered for a day.
Right: The changes stop at three quarters of the cap and wait, and the miss is answered within seconds.
Cause (by reading): changes of held names share the stream of replies, which `Budget.Leave.admits` takes for urgent. `LinkShare.isHeldByCap` stops
writing them only once the cap binds. By then `Backlog.ownRoom`, which goes by the contact's rate alone, has let a second or more of them be written.
Run from the root of a checkout. Exits 1 while the fault is there. `--control` has the ship hold the changed zone whole, so its changes are bulk."""
from link_rig import *

A, B, NAMES, PATIENCE = "127.53.1.1", "127.53.9.1", 600, 45
link, spent = Link(A, B, 0.3), [0]


def count(datagram, source):
    spent[0] += len(datagram) + 28 if source == A else 0
    return [(0, datagram)]


link.fate = count
shore = Party(
    "shore",
    1,
    [A],
    {"ship": [link.address(B)]},
    "--suffix shore.,port.",
    "".join(f"n{n} TXT old\n" for n in range(NAMES)),
)
ship = Party("ship", 9, [B], {"shore": [link.address(A)]}, "--replicate shore." if CONTROL else "")


def second_zone():
    return open("shore/z/port.zone", "w").write(
        HEAD.format("port.", 1) + "".join(f"p{n} A 192.0.2.{n}\n" for n in range(9))
    )


federate(
    [shore, ship],
    contact("shore", "ship", 0.3, 512_000, more="max_bytes_per_day=100000"),
    second_zone,
)


def seconds_to_answer(name):
    began = time.monotonic()
    return (
        round(time.monotonic() - began, 1) if wait(lambda: ask(B, name).answer, PATIENCE) else None
    )


assert seconds_to_answer("p0.port.") is not None, "no miss is answered"
if not CONTROL:
    open("names", "w").write("".join(f"n{n}.shore.\n" for n in range(NAMES)))
    ship.order("preload names")
assert wait(
    lambda: all(ask(B, f"n{n}.shore.", "TXT").answer for n in range(NAMES)), 40
), "the names were not fetched"
time.sleep(3)
before = spent[0]
assert before < 50_000, f"the set-up alone took {before} bytes"

shore.update(
    [
        [
            f'n{n}.shore. 300 IN TXT "{os.urandom(125).hex()}" "{os.urandom(50).hex()}"'
            for n in range(NAMES)
        ]
    ]
)
wait(lambda: "link-capped" in shore.alarms(), 20)
time.sleep(8)
say(
    f"the shore had sent {before} bytes before the change, and {spent[0]} after it. Its alarms:",
    [each["cause"] for each in shore.status(A)["alarms"]],
)
took = seconds_to_answer("p1.port.")
verdict(
    took is not None,
    "a miss in the other zone "
    + (f"took {took} s" if took is not None else f"was not answered in {PATIENCE} s"),
)
