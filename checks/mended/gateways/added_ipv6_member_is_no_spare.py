"""Input: Three gateways know each other by IPv4. By the runbook "Change the members", the third is replaced by a machine at an IPv6 address.
Its config has peer = "[::]:7053", and passes `check`. As that runbook allows, the others' configs do not name it yet.
Fault: `member replace` succeeds, and all three answer. But the fences of the first two cannot send to the new member. When one of them stops,
the other refuses every lookup, though a majority runs.
Right: The order is refused, as such a config is, or the island survives one gateway down at both others.
Promises: N11, A13, A6.
Cause: GatewayConfig.requireReach compares only the addresses in a config. `member add` and `member replace` compare no families.
--control gives the new member an IPv4 address.
Run as root from the root of a checkout. Exits 1 while the fault is there."""
from core_rig import *

NEW = ("10.9.0.4" if "--control" in sys.argv else "[fd00::4]") + ":7053"
earth = Island(3, {"earth.": ""}, machines=4)
for i in (1, 2, 3, 4):
    must(f"ip -n m{i} addr add fd00::{i}/64 dev eth0 nodad")
earth.start(1, 2, 3)
assert earth.well(1, 2, 3)
head, rest = open("earth/earth-3.toml").read().split("[members]\n")
head = head.replace("earth-3", "earth-4").replace("10.9.0.3", "10.9.0.4").replace("disk3", "disk4")
open("earth/earth-4.toml", "w").write(
    f'peer = "[::]:7053"\n{head}[members]\nearth-4 = "{NEW}"\n{rest}'
)
must(f"{II} check earth/earth-4.toml")
earth.start(4)
time.sleep(4)
said = earth.order(1, f"member replace earth-3 earth-4 {NEW}")
if "members are now" not in said:
    assert "IPv6" in said, said
    verdict(True, "the order is refused: " + said)
earth.kill(3)
assert earth.well(1, 2, 4)
began = time.monotonic()
wait(lambda: earth.alarms(1) or earth.alarms(2), 60)
print(f"alarms after {time.monotonic() - began:.0f} s:", earth.status(2)["alarms"])
earth.kill(1)


def shown():
    return [serial(address(i), "earth.") for i in (2, 4)]


verdict(
    wait(lambda: shown() == [1, 1], 15),
    f"with the first gateway down, the second and the new one give {shown()}",
)
