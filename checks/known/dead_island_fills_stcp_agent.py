"""Input: Earth and Mars have one gateway each, and a bundle agent between them, reached by STCP as docs/guide/ion.md says for released ION.
  The links are short and always open. Mars stops, and Earth takes a backlog of about 1,700 packets (2.3 MB). The agent keeps what it is given for Mars.
Fault: When Mars falls silent, Earth closes its STCP connection, though that leads to the agent, and dials again. The new connection counts as
  a sign of life of Mars's, which renews the allowance of a silent neighbour. So the backlog is handed over again and again, at about 100 kB a second,
  for as long as Mars is down. At that rate it passes the 160 MB of the guide's heap in half an hour.
Right: In 90 s the agent is given less than 5 MB. docs/design/links.md: a silent neighbour gets "at most 1,024 packets, and then two with each probe".
Promises: docs/design/links.md, "Through an agent"; docs/guide/ion.md, "each sender may take 50 MB for each party behind the agent".
Cause: TcpConvergenceLayer.silent closes the session, and QueuedHop.watchConnection clears `silent` when one is open again.
Run from the root of a checkout. Exits 1 while the fault is there. `--control` reaches the agent by TCPCL, whose session is not closed."""
import sys

from specs_rig import *

E = EARTHS[0]
layer, agent = ("tcpcl", TcpclAgent(0)) if "--control" in sys.argv else ("stcp", StcpAgent(0))
nodes = islands(f"{layer}://{AGENT}:4456", f'link_{layer} = "{{}}:4456"', 0, [E])
agent.routes = {1: E, 4: M}
assert wait(
    lambda: serial(M, "earth.") == 1 and serial(E, "mars.") == 1, 60
), "the first copies did not cross"
time.sleep(3)
nodes[M].kill()
edit(E, 20_000)
time.sleep(60)
earlier = agent.bytes[4]
time.sleep(30)
verdict(
    agent.bytes[4] < 5e6,
    f"the agent was given {agent.bytes[4] / 1e6:.1f} MB for a dead island in 90 s, of a backlog of 2.3 MB; "
    f"{(agent.bytes[4] - earlier) / 1e6:.1f} MB of that in the last 30 s",
)
