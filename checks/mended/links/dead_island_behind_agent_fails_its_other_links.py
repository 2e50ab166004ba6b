"""Input: Earth reaches Luna and Mars through one bundle agent, whose links are always open. Earth also has a direct pass with Luna, of 10 s in
every 120. Mars's gateway dies, and stays down for longer than the gap between two passes. Just after a pass, Earth takes an update and Luna misses a name.
Fault: Neither the update nor the reply leaves for Luna until the next direct pass, though the way through the agent is open and works.
A failed link is presumed to stay so for as long again, so by reading, after Mars has been down for a day Luna waits for a daily pass.
Right: Luna has both within seconds.
Promises: F5 ("A silent subscriber delays nobody"); docs/design/links.md, "Routing" (a leaf's "silence changes no route").
Cause: Backlog.findObstructing counts Mars as obstructing, since it is the agent's leaf and not ours, and firstLegTo marks the link from Earth
to the agent as failed for every destination.
With --control, Mars stays up. PERIOD_S sets the time between passes.
Run from the root of a checkout. Exits 1 while the fault is there."""
from shared_agent_rig import *

PERIOD = int(os.environ.get("PERIOD_S", 120))
passes = (
    f'\n[[contacts]]\nfrom="earth"\nto="luna"\nboth_ways=true\nstart=2020-01-01T00:00:00Z\nend=2020-01-01T00:00:10Z\nevery_s={PERIOD}\n'
    "bits_per_s=2000000\ndelay_s=0.05\n"
)
agent = around_agent(
    {
        "earth": ({"earth.": "", "far.earth.": RARE}, ["orbiter", "luna"], ""),
        "luna": ({"luna.": ""}, ["orbiter", "earth"], "--replicate earth."),
        "mars": ({"mars.": ""}, ["orbiter"], "--replicate earth."),
    },
    link("earth", "orbiter") + link("orbiter", "luna") + link("orbiter", "mars") + passes,
)
assert wait(
    lambda: look("mars", "ns.earth.").values
    and look("luna", "ns.earth.").values
    and look("luna", "rare0.far.earth.").values,
    60,
)
if not CONTROL:
    stop("mars")
update("earth", "earth.", "first.earth. 300 IN A 192.0.2.1")
assert CONTROL or wait(lambda: "link-silent" in alarms("earth"), 60)
time.sleep(PERIOD)
time.sleep((15 - (time.time() - 1577836800)) % PERIOD)  # until just after a pass
update("earth", "earth.", "second.earth. 300 IN A 192.0.2.2")
look("luna", "rare1.far.earth.")
began = time.monotonic()
time.sleep(20)
early = look("luna", "second.earth."), look("luna", "rare1.far.earth.")
seconds_until("luna", "rare1.far.earth.", 2 * PERIOD)
verdict(
    all(each.values for each in early),
    f"after 20 s Luna gives {early}; it had the answer within {time.monotonic() - began:.0f} s, "
    f"and the next pass began after {PERIOD - 15} s",
)
