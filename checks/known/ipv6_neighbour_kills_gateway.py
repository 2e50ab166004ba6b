"""Input: A gateway runs on a machine, or in a container, where IPv6 is switched off. Its operator edits `[neighbours]`, and gives
a neighbour an IPv6 address. The config passes `interisland check`.
Fault: The gateway's process ends within seconds, and again after each start, so local names stop resolving. In an island of
several, the edit is made on every gateway, and whichever leads sends on the link.
Right: The alarm `cannot-send`, or `bad-config`, and lookups go on.
Promises: O8 (a faulty edit leaves the node running), A6 and H3.
Cause: UdpConvergenceLayer.send catches only IOException. On an IPv4-only socket DatagramChannel.send throws
UnsupportedAddressTypeException, which ends the link's thread, and so the process.
Run from the root of a checkout. Exits 1 while the fault is there. With --control the new address is an IPv4 one."""
import sys
from rig import *

for scope in ("all", "default", "lo"):  # in this script's own network namespace
    open(f"/proc/sys/net/ipv6/conf/{scope}/disable_ipv6", "w").write("1")
earth, mars = two({"earth.": ""}, {"mars.": ""}, delay=0.1)
config = pathlib.Path("earth/earth-1.toml")
config.write_text(
    config.read_text().replace(
        f"{MARS}:4556", "127.0.4.2:4556" if "--control" in sys.argv else "[::1]:4556"
    )
)
print(sh(f"{II} check {config}"))
deaths = 0
for turn in range(3):
    time.sleep(2)
    wait(lambda: ask(EARTH, f"name{turn}.mars.", timeout=1), 1)
    if wait(lambda: earth.poll() is not None, 12):
        deaths += 1
        earth = start("earth", EARTH, 10)
print(sh("grep -m2 -E 'ERROR|Exception' earth.log"))
verdict(deaths == 0, f"the gateway's process ended {deaths} times in 3 turns")
