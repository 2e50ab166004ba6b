"""Input: Earth and Mars, of one gateway each, run 0.5.0. Mars is copied, and both are upgraded. Its operator puts the copy back, vouches for it
and runs 0.5.0 again. Neither island took an update or a miss meanwhile. Earth then takes an update, and Mars is upgraded again.
Fault: Earth, whose disks were never touched, raises `rolled-back`: "all our disks went back in time ... back up and restore". Mars shows no alarm.
An operator who obeys stops Earth, raises its serials and has every subscriber adopt it, for nothing.
Right: Earth raises `link-version` until Mars is upgraded. Then the streams start again, and the update arrives. No alarm says that Earth has forgotten anything.
Promises: H6; docs/reference/alarms.md ("Another island remembers what this one has forgotten").
Cause: StreamState.showsRollback also holds if the OTHER island has gone back to 0.5, and startOver always calls raiseRolledBack.
Run from the root of a git checkout. Exits 1 while the fault is there. With --control Mars stays at 0.5.0 before it goes back to the copy."""
from mixed_link_rig import *

earth = Party("earth", 1, [EARTH], {"mars": [MARS]}, "--replicate mars.")
mars = Party("mars", 4, [MARS], {"earth": [EARTH]}, "--replicate earth.")
federate([earth, mars], contact("earth", "mars", 0.05), start=False)
launch((earth, OLD), (mars, OLD))
assert (
    mars.seconds_until("earth.", earth.add_host(), 60) is not None
    and earth.seconds_until("mars.", mars.add_host(), 60) is not None
)
time.sleep(8)
halt(mars)
must(f"cp -a {folder(mars)} copy")
launch((earth, NEW), (mars, OLD if CONTROL else NEW))
time.sleep(6)
halt(mars)
must(f"rm -r {folder(mars)}; mv copy {folder(mars)}; {OLD} vouch {mars.config(MARS)}")
launch((mars, OLD))
update = earth.add_host()
assert wait(lambda: "link-version" in earth.alarms(), 60), earth.alarms()
meanwhile = earth.alarms()
launch((mars, NEW))
took = mars.seconds_until("earth.", update, 60)
time.sleep(3)
verdict(
    took is not None and "rolled-back" not in f"{meanwhile} {earth.alarms()}",
    f"an update took {took} s; alarms at Earth: {earth.alarms()}, at Mars: {mars.alarms()}",
)
