"""Input: `nsupdate -v` adds door.earth. at a paused gateway, times out and closes. It is run again at another gateway, and later
deletes the record. The first gateway goes on after 135 s.
Fault: it applies the abandoned request, and the deleted record is back.
Right: The abandoned request is not applied.
Promises: U1 and B13. U9 holds, as the second run signs other bytes.
Cause: the 2 minutes begin when Updater.update reads the request, so time in the socket counts only against the fudge of 300 s.
Unlike HTTP, the DNS port does not look whether the client has closed.
With --control the gateway goes on before the second run.
Run from the root of a checkout. Exits 1 while the fault is there."""
import sys

from clients_rig import *

nodes = three({"earth.": ""})
paused = (leader() + 1) % 3
A, B = GATEWAYS[paused], GATEWAYS[paused - 1]


def nsupdate(ip, step):
    return sp.run(
        ["nsupdate", "-v", "-t", "5", "-y", keytext()],
        input=f"server {ip}\nzone earth.\n{step}\nsend\n",
        text=True,
    ).returncode


nodes[paused].send_signal(signal.SIGSTOP)
time.sleep(0.2)
assert nsupdate(A, "add door.earth. 300 A 10.0.0.1")
if "--control" in sys.argv:
    nodes[paused].send_signal(signal.SIGCONT)
    time.sleep(8)
assert nsupdate(B, "add door.earth. 300 A 10.0.0.1") == nsupdate(B, "del door.earth. A") == 0
time.sleep(0 if "--control" in sys.argv else 130)
nodes[paused].send_signal(signal.SIGCONT)
back = wait(lambda: addresses(B, "door.earth."), 10)
verdict(not back, f"after its acknowledged deletion, door.earth. is {addresses(B, 'door.earth.')}")
