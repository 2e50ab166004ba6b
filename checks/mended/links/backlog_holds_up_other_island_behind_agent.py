"""Input: Earth reaches Luna and Mars through one bundle agent, and its own link to the agent is the narrowest, at 32 kbit/s. A backlog of 1 MB
drains to Luna. Each of the two islands misses eleven of Earth's names in turn.
Fault: Luna's replies overtake the backlog, and take under a second. Mars's wait until chance gives them a turn: 3 to 25 s on a busy machine.
Right: A reply overtakes the backlog on the link, whichever island either is for.
Promises: F10 ("Replies overtake a backlog at every hop").
Cause: Both neighbours share the agent's Pacer, but priorities are compared only within one HopSender. Both are woken for the same moment, and
Agenda breaks the tie by name, so Luna takes each free slot.
With --control, there is no backlog.
Run from the root of a checkout. Exits 1 while the fault is there."""
from shared_agent_rig import *

around_agent(
    {
        "earth": ({"earth.": "", "far.earth.": RARE}, ["orbiter"], ""),
        "luna": ({"luna.": ""}, ["orbiter"], "--replicate earth."),
        "mars": ({"mars.": ""}, ["orbiter"], ""),
    },
    link("earth", "orbiter", 32000) + link("orbiter", "luna") + link("orbiter", "mars"),
)
assert wait(
    lambda: look("luna", "ns.earth.").values and look("mars", "rare0.far.earth.").values, 60
)
time.sleep(3)
for i in range(0 if CONTROL else 100):
    update(
        "earth",
        "earth.",
        *(f"h{i}-{j}.earth. 300 IN TXT {os.urandom(100).hex()}" for j in range(100)),
    )
time.sleep(3)
waits = {
    name: [seconds_until(name, f"rare{i}.far.earth.", 20) or 20 for i in range(1, 12)]
    for name in ("luna", "mars")
}
verdict(
    sum(waits["mars"]) < 2 * sum(waits["luna"]) + 5, f"seconds for each miss, up to 20: {waits}"
)
