"""Input: Earth runs this version. Mars, of one gateway, is copied at 0.5.0 and then upgraded. Its operator puts the copy back, vouches for it
and runs 0.5.0 again. Neither island took an update or a miss meanwhile. Earth then takes an update.
Fault: Earth, whose disks were never touched, raises `rolled-back`: "all our disks went back in time ... back up and restore". Mars shows no alarm.
An operator who obeys stops Earth, raises its serials and has every subscriber adopt it, for nothing. Updates do go on arriving.
Right: The streams start again, and no alarm says that Earth has forgotten anything.
Promises: H6; docs/reference/alarms.md ("Another island remembers what this one has forgotten").
Cause: StreamState.showsRollback also holds if the OTHER island has gone back to 0.5, and startOver always calls raiseRolledBack.
Run from the root of a git checkout. Exits 1 while the fault is there. With --control Mars stays at 0.5.0 before it goes back to the copy."""
from mixed_link_rig import *

earth = Party("earth", 1, [EARTH], {"mars": [MARS]}, "--replicate mars.")
mars = Party("mars", 4, [MARS], {"earth": [EARTH]}, "--replicate earth.")
federate([earth, mars], contact("earth", "mars", 0.05), start=False)
launch((earth, NEW), (mars, OLD))
assert (
    mars.seconds_until("earth.", earth.add_host(), 60) is not None
    and earth.seconds_until("mars.", mars.add_host(), 60) is not None
)
time.sleep(8)
halt(mars)
must(f"cp -a {folder(mars)} copy")
launch((mars, OLD if CONTROL else NEW))
time.sleep(6)
halt(mars)
must(f"rm -r {folder(mars)}; mv copy {folder(mars)}; {OLD} vouch {mars.config(MARS)}")
launch((mars, OLD))
took = mars.seconds_until("earth.", earth.add_host(), 60)
time.sleep(3)
verdict(
    took is not None and "rolled-back" not in earth.alarms(),
    f"an update took {took} s; alarms at Earth: {earth.alarms()}, at Mars: {mars.alarms()}",
)
