"""Input: Earth and Mars have one gateway each, and a bundle agent between them. The links are short and always open. The agent loses its route to Mars,
  and Earth takes an update.
Fault: docs/guide/ion.md tells the operator that `link-silent` alone means a missing route or contact in the agent. That alarm is never raised
  for a neighbour behind an agent: it is left out for a neighbour with no contact left, and the plan has no contact between Earth and Mars themselves.
  The status has the neighbour as silent within seconds, and still calls the island healthy. Only the slower `unacknowledged` comes, later.
Right: Earth raises an alarm within 45 s, as it does for a direct link.
Promises: H3; docs/guide/ion.md, "When nothing arrives".
Cause: LinkHealth.silent asks hasEnded about the two custodians, and not about the contacts of the way between them.
Run from the root of a checkout. Exits 1 while the fault is there. `--control` has a direct link, which is cut."""
import sys

import specs_rig
from specs_rig import *

if "--control" in sys.argv:
    E, specs_rig.M = EARTH, MARS
    two({"earth.": ""}, {"mars.": ""}, delay=0)
    order("subscribe earth.", "mars", MARS)
    assert wait(lambda: serial(MARS, "earth.") == 1), "the first copy did not cross"
    must(
        "nft 'table inet cut { chain in { type filter hook input priority 0; udp dport 4556 drop; }; }'"
    )
else:
    E, agent = EARTHS[0], TcpclAgent(0)
    islands(f"tcpcl://{AGENT}:4456", 'link_tcpcl = "{}:4456"', 0, [E])
    agent.routes = {1: E, 4: M}
    assert wait(
        lambda: serial(M, "earth.") == 1 and serial(E, "mars.") == 1, 60
    ), "the first copies did not cross"
    time.sleep(3)
    agent.queues[4].put = lambda _: None
edit(E, 1)
began = time.monotonic()
right = wait(lambda: call(E, "/v1/status")["alarms"], 45)
status = call(E, "/v1/status")
verdict(
    right,
    f"after {time.monotonic() - began:.0f} s the neighbour's `silent` is {status['post']['neighbours'][0]['silent']}, "
    f"the summary is \"{status['summary']}\", and the alarms are {[alarm['kind'] for alarm in status['alarms']]}",
)
