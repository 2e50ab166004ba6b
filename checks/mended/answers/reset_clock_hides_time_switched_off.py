"""Input: Mars, a lone gateway, holds earth. whole, with a staleness bound of 30 s. Its link and its power fail, and Earth changes www.
  A minute later the power is back. The machine's clock has no battery, so it starts 400 days in the past.
Fault: Mars counts on from its last stored time, so the minute is missing from every age. It gives the old address with no stale mark.
Right: The answer is marked stale. A clock that starts behind the stored time shows that the time spent switched off is not known.
Promises: the brief's "Answers older than the zone's staleness bound are marked stale".
Cause: Timekeeper treated a clock that starts behind as one that jumped back while the gateway ran. Outages now tells the two apart.
With --control the clock is right.
Run from the root of a checkout. Exits 1 while the fault is there."""

from known_rig import *
import glob

library = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
assert library, "libfaketime is not installed"
federation(
    {"earth": ({"earth.": "www A 192.0.2.1"}, ""), "mars": ({"mars.": ""}, "--replicate earth.")},
    [("earth", "mars")],
)
do("earth", "zone set earth. --stale-after 30")
assert wait(lambda: look("mars", "www.earth.").values)
time.sleep(12)  # the bound has reached Mars, and its disk
before = look("mars", "www.earth.")
assert before.values and "3" not in before.codes, before
cut("mars")
stop("mars")
update("earth", "earth.", "www.earth. 300 IN A 192.0.2.2", delete=["www.earth. 300 IN A 192.0.2.1"])
time.sleep(60)

must("mount -t tmpfs none /dev/shm")  # libfaketime leaves files there
reset = {
    "LD_PRELOAD": library[0],
    "FAKETIME": "-400d",
    "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    "FAKETIME_FORCE_MONOTONIC_FIX": "0",
}
sp.Popen(
    f"exec {II} node mars/mars-1.toml",
    shell=True,
    env=os.environ | ({} if CONTROL else reset),
    stdout=open("mars.log", "a"),
    stderr=sp.STDOUT,
)
assert wait(lambda: look("mars", "www.earth.").values, 60), open("mars.log").read()
first = look("mars", "www.earth.")
time.sleep(3)
later = look("mars", "www.earth.")
verdict(
    all("3" in seen.codes for seen in (first, later)),
    f"over 60 s after Earth was last heard, under a bound of 30 s: {first}; 3 s later: {later}; alarms: {alarms('mars')}",
)
