"""Input: Earth has three gateways and reaches Mars through a bundle agent, by TCPCL, as docs/guide/ion.md says. The links are short, always open, and
  lose nothing. The agent delivers Earth's bundles to one gateway, which leads, and all works. That gateway is restarted, as in an upgrade,
  and comes back as a follower. Earth then takes an update every five seconds, and Mars misses one of Earth's names.
Fault: An agent delivers each bundle once, to one place. The follower keeps Mars's packets, but drops Mars's reports and answers to probes,
  which only the leader can use. So the leader never hears Mars, counts it as silent, and on a short hop sends it nothing but probes.
  No change and no reply reaches Mars for as long as another gateway leads, and Earth raises no alarm (Mars does, after minutes).
  ION's development branch, by TCPCL with a follower as its address for Earth, was seen to give the same stall.
Right: Mars has the last update, and the name that it missed, within 60 s.
Promises: B14, B17, F1, F11; docs/guide/ion.md.
Cause: Neighbour.receive gives Frame.Report and Frame.Probe to the node's own HopSender, which is idle at a follower. Nothing passes them to the leader.
  Link.sendOne relies on the far end to send them to every gateway (ConvergenceLayer.answer), which an agent does not do.
Run from the root of a checkout. Exits 1 while the fault is there. `--control` restarts another gateway, so that the leader stays."""
import sys

from specs_rig import *

agent = TcpclAgent(0)
nodes = islands(f"tcpcl://{AGENT}:4456", 'link_tcpcl = "{}:4456"', 0)
first = leader()
agent.routes = {4: M, 1: first}
last = edit(first, 1)
assert wait(
    lambda: serial(M, "earth.") == last and serial(first, "mars.") == 1, 40
), "the first copies did not cross"

restarted = next(ip for ip in EARTHS if ip != first) if "--control" in sys.argv else first
nodes[restarted].terminate()
nodes[restarted].wait()
leader([ip for ip in EARTHS if ip != restarted])
bg(f"{II} node earth/earth-{EARTHS.index(restarted) + 1}.toml", f"{restarted}.log")
assert wait(
    lambda: all(serial(ip, "earth.") == last for ip in EARTHS), 40
), "the gateway did not come back"

for count in range(2, 7):
    time.sleep(5)
    last = edit(leader(), count)


def answered():
    return bool(ask(M, "rare1.far.earth.").answer)


answered()
began = time.monotonic()
right = wait(lambda: serial(M, "earth.") == last and answered(), 60)
alarms = [len(call(ip, "/v1/status")["alarms"]) for ip in (leader(), M)]
verdict(
    right,
    f"after {time.monotonic() - began:.0f} s Mars has serial {serial(M, 'earth.')} of {last}, and its miss is "
    f"{'answered' if answered() else 'pending'}; Earth has {alarms[0]} alarms and Mars {alarms[1]}",
)
