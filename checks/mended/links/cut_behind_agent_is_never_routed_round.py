"""Input: Earth reaches Luna and Mars through one bundle agent, and Luna has a link of its own to Mars. All links are always open, and all works.
The agent's link to Mars then fails. Earth takes an update, and a host on Mars misses one of Earth's names.
Fault: Earth goes on addressing its bundles to Mars, and never takes the way by the agent and Luna, of which every link works. The update never
arrives and the ticket is never answered, until an operator takes the cut link out of the plan. The script does that last, to show that the way works.
Right: The failed link is routed round.
Promises: F1 ("if some planned route works each way"), F8 ("a failed link is routed round"), B14, B17.
Cause: Backlog.firstLegTo blames the silence of a neighbour behind an agent on our own link to that agent. Detour.find then bars every way that
begins with that link. That the agent's link onward has failed is never considered.
With --control, Earth reaches Luna directly, and the same cut is routed round in about 10 s. WAIT_S sets the patience, and --tcpcl the layer.
Run from the root of a checkout. Exits 1 while the fault is there."""
from shared_agent_rig import *

PATIENCE = int(os.environ.get("WAIT_S", 180))
round_about = (
    link("earth", "orbiter")
    + link("earth" if CONTROL else "orbiter", "luna", delay=0.1)
    + link("luna", "mars")
)
agent = around_agent(
    {
        "earth": ({"earth.": "", "far.earth.": RARE}, ["orbiter"] + ["luna"] * CONTROL, ""),
        "luna": ({"luna.": ""}, ["earth" if CONTROL else "orbiter", "mars"], ""),
        "mars": ({"mars.": ""}, ["orbiter", "luna"], "--replicate earth."),
    },
    round_about + link("orbiter", "mars"),
)
assert wait(
    lambda: look("mars", "ns.earth.").values and look("mars", "rare0.far.earth.").values, 60
)
time.sleep(3)
agent.unreachable = {13}
update("earth", "earth.", "new.earth. 300 IN A 192.0.2.1")


def state():
    return (look("mars", "new.earth."), look("mars", "rare1.far.earth."))


def through():
    return time.sleep(0.5) or all(each.values for each in state())


began = time.monotonic()
right = wait(through, PATIENCE)
figure = (
    f"after {time.monotonic() - began:.0f} s Mars gives {state()}. Luna gets a name of Earth's in {seconds_until('luna', 'rare2.far.earth.', 20)} s, "
    f"and Mars one of Luna's in {seconds_until('mars', 'ns.luna.', 20)} s"
)
if not right:
    open("plan.toml", "w").write(round_about)
    do("earth", "plan replace plan.toml")
    began = time.monotonic()
    figure += f"; with the cut link out of the plan, both arrive: {wait(through, 120)}, in {time.monotonic() - began:.0f} s"
verdict(right, figure)
