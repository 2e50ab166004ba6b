"""Input: Earth reaches Luna (0.1 s away) and Mars (5 s away) through one bundle agent, by STCP as for ION 4.2. Mars holds earth. whole, which
changes once a second. Mars's gateway dies. Luna's hosts go on missing names of Earth's.
Fault: Whenever more of Mars's packets fall overdue, Earth closes its sound connection to the agent, which Luna's bundles share. The short sessions
raise the pause before it dials again to 8 s. So the connection is down most of the time, and a miss at Luna takes 8 s in place of 0.3.
Right: Luna does not notice Mars's death.
Promises: F5 ("A silent subscriber delays nobody").
Cause: Link.prepare calls wire.silent(window.to()), which is the agent. TcpConvergenceLayer.silent closes the session though Luna's reports show
that it works, and Connections.dial backs off as if the agent had failed.
With --control, Mars stays up. With --tcpcl, Mars dies and the layer is TCPCL. Both pass.
Run from the root of a checkout. Exits 1 while the fault is there."""
from shared_agent_rig import *

agent = around_agent(
    {
        "earth": (
            {"earth.": "", "far.earth.": "".join(f"rare{i} A 192.0.2.7\n" for i in range(500))},
            ["orbiter"],
            "",
        ),
        "luna": ({"luna.": ""}, ["orbiter"], ""),
        "mars": ({"mars.": ""}, ["orbiter"], "--replicate earth."),
    },
    link("earth", "orbiter") + link("orbiter", "luna") + link("orbiter", "mars", delay=5),
)
agent.delays[13] = 5
assert wait(
    lambda: look("mars", "ns.earth.").values and look("luna", "rare0.far.earth.").values, 90
)
if not CONTROL:
    stop("mars")


def edits():
    for i in range(1000):
        update("earth", "earth.", f"h{i}.earth. 300 IN A 192.0.2.1")
        time.sleep(1)


specs_rig.spawn(edits)
time.sleep(30)
end, waits, dialled, raised = (
    time.monotonic() + int(os.environ.get("WAIT_S", 90)),
    [],
    agent.connections,
    set(),
)
while time.monotonic() < end:
    waits.append(seconds_until("luna", f"rare{len(waits) + 1}.far.earth.", 60) or 60)
    raised |= {
        (name, each["kind"], each["subject"])
        for name in ("earth", "luna")
        for each in get(name, "/v1/status")["alarms"]
    }
    time.sleep(1)
verdict(
    sum(each > 4 for each in waits) < 3,
    f"Luna's misses took {waits} s; the agent was dialled {agent.connections - dialled} times; alarms: {sorted(raised)}",
)
