"""Input: Three gateways A, B and C. C's machine is suspended, and taken for dead. As for a lost disk, another machine is started at its
address with an empty folder, and is refilled with the consent of A and B. A is then unplugged, and B and the new C save an update.
Those two go down. A is plugged in again, and the first C is resumed. A virtual machine that goes back to a snapshot of its memory
would be in the same state.
Fault: A knows that this C is old, and tells it so: C raises `untrusted-folder`, and leaves the log. But both still count it in the read
fence, with the floor that it had. So A answers from before the acknowledged update, with the older serial and NXDOMAIN, for as
long as B is down.
Right: A refuses until a gateway that has the update is back, as it does if the first C is restarted on its old folder.
Promises: P2, A3, N1, N4 (an old folder cannot outvote a saved write), R17 (two machines never count as one member), B12.
Cause: Participant.distrust stops Raft, but leaves Register.counts true, and Fence.receive goes on replying to probes. Fence messages
carry an address and no Incarnation, so Register.isMisplaced cannot tell the two machines apart either.
--control restarts the first C in place of resuming it.
Run from the root of a checkout, as root or with user namespaces. Exits 1 while the fault is there."""
import sys

from core_rig import *

A, B, C, NEW_C = 1, 2, 3, 4
island = Island(3, {"earth.": ""}, machines=4)
must(
    f"""ip link set v{NEW_C} down; ip -n m{NEW_C} addr flush dev eth0; ip -n m{NEW_C} addr add {address(C)}/24 dev eth0
  for m in m{C} m{NEW_C}; do ip -n $m link set eth0 address 02:00:00:00:00:03; done
  sed s/disk{C}/disk{NEW_C}/ earth/earth-{C}.toml >earth/earth-{NEW_C}.toml"""
)
island.start(A, B, C)
assert island.well(A, B, C), sh("tail earth-?.log")
time.sleep(2)

island.signal(C, signal.SIGSTOP)
must(f"ip link set v{C} down; ip link set v{NEW_C} up")
island.start(NEW_C)
assert island.well(A, B, NEW_C), sh("tail earth-?.log")
time.sleep(3)

must(f"ip link set v{A} down")
assert wait(lambda: island.update(B, "earth.", ["saved.earth. 60 IN A 10.0.0.1"])[0] == 200)
assert serial(address(B), "earth.") == 2
island.kill(B, NEW_C)

must(f"ip link set v{NEW_C} down; ip link set v{C} up; ip link set v{A} up")
if "--control" in sys.argv:
    island.kill(C)
    island.start(C)
else:
    island.signal(C, signal.SIGCONT)
assert wait(lambda: "is older than" in open(f"earth-{C}.log").read()), sh(f"tail earth-{C}.log")
print(sh(f"grep -m1 'is older than' earth-{C}.log | cut -c26-120"))

older = []
for _ in range(50):
    time.sleep(0.2)
    if serial(address(A), "earth.") == 1:
        older.append(dns.rcode.to_text(ask(address(A), "saved.earth.").rcode()))
verdict(
    not older,
    f"after serial 2 was acknowledged, and C was found to be old, A gave serial 1 to {len(older)} of 50 lookups; the saved name gave {sorted(set(older)) or 'no answer'}",
)
