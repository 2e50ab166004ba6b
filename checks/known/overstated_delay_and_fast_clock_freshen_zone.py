"""KW9. Input: Earth's clock is an hour ahead. The plan gives the link to Mars a delay of 25 s, but it really has none. Mars holds earth. whole, with a
staleness bound of 48 s. Mars is paused while a heartbeat reaches its socket. The link then goes down, Earth changes an address, and Mars goes on 55 s later.
Fault: Mars gives the old address as fresh, with an age that is too low by up to the planned delay.
Right: Nothing has left Earth for Mars in 55 s, so the answer is marked stale, or the name misses.
Promises: S2 and P8 ("a fast clock at an origin cannot make a zone look fresh"), S7, B19. The limits page states it.
Cause: The bound from a round trip credits our own packet with the plan's light time (StreamTransport.writtenAfter).
With --control, Earth's clock is right.
Run from the root of a checkout, with libfaketime installed. Exits 1 while the fault is there."""
from known_rig import *
import fleet_rig

BOUND, DELAY, PAUSE = 48, 25, 55
fleet_rig.run = lambda *_: None
federation(
    {"earth": ({"earth.": "www A 192.0.2.1"}, ""), "mars": ({"mars.": ""}, "--replicate earth.")},
    [("earth", "mars", 2000000, DELAY)],
)
config = pathlib.Path("earth/earth-1.toml")
config.write_text(f"stale_after_s = {BOUND}\n" + config.read_text())
run_with_clock("earth", 0 if CONTROL else 3600)
run("mars")
assert wait(
    lambda: any(
        z["zone"] == "earth." and z["serial"] and z["stale_after_s"] == BOUND
        for z in get("mars", "/v1/status")["zones"]
    ),
    90,
), "Mars has no copy"
assert settled("mars", "nobody.earth.").kind == "NXDOMAIN"
time.sleep(BOUND / 2)
assert not look("mars", "www.earth.").codes, "the copy is stale too early"

NODES["mars"].send_signal(signal.SIGSTOP)
time.sleep(BOUND / 4 + 1)
cut("mars")
began = time.monotonic()
update("earth", "earth.", "www.earth. 300 IN A 192.0.2.2", delete=["www.earth. 300 IN A 192.0.2.1"])
time.sleep(PAUSE)
NODES["mars"].send_signal(signal.SIGCONT)


def fresh(seen):
    return seen.values == ["192.0.2.1"] and not seen.codes & {"3"}


seen = watch("mars", "www.earth.", "A", fresh, 8)
age = get("mars", "/v1/lookup?name=www.earth").get("age_s")
verdict(
    not fresh(seen),
    f"{time.monotonic() - began:.0f} s after the link went down, with a bound of {BOUND} s, Mars answers {seen} at an age of {age} s",
)
