"""Input: Mars holds earth. whole, and its hosts have no misses. Its disk is snapshotted. Earth makes three changes, which Mars applies.
  Mars's machine is put back to the snapshot, and starts with no order. The link is up, and Earth makes one more change.
Fault: Mars serves the old serial with no mark, takes no more changes, and does not raise `rolled-back`, though it hears Earth all the time.
  After about two minutes `stream-gap` blames Earth and the relays. It notices only once it has a message of its own to send:
  at a miss, or else after about ten minutes (give 840 as an argument to see that).
Right: Within 90 s, on a link of 50 ms, Mars catches up or raises `rolled-back`.
Cause (by reading): StreamState.numbersShowRollback looks only at acknowledgements, which an island that sends no fragment never gets.
With --control Mars only restarts.
Run as root, with loop devices, from the root of a checkout. Exits 1 while the fault is there."""
import sys
from fleet_rig import *
import fleet_rig

SECONDS = next((int(word) for word in sys.argv if word.isdigit()), 90)
must(
    "mkdir disk; truncate -s 700M disk.img; mkfs.ext4 -q -m 0 disk.img; mount -o loop disk.img disk"
)


def start_all(*names):
    must(r"""sed -i -E 's|^data = .*|data = "../disk/data"|' mars/mars-1.toml""")
    run(*names)


def restart(meanwhile):
    stop("mars")
    must(f"umount disk; {meanwhile}; mount -o loop disk.img disk")
    run("mars")


fleet_rig.run = start_all
federation(
    {
        "earth": ({"earth.": "", "other.earth.": ""}, ""),
        "mars": ({"mars.": ""}, "--replicate earth."),
    },
    [("earth", "mars")],
)
assert wait(lambda: "changes" in get("mars", "/v1/admin/history?zone=earth.")), "Mars has no copy"
time.sleep(5)
restart("cp --sparse=always disk.img snapshot.img")
for each in "abc":
    last = update("earth", "earth.", f"{each}.earth. 300 IN A 192.0.2.1")
assert wait(lambda: serial(IPS["mars"], "earth.") == last, 30)
time.sleep(10)
restart("true" if CONTROL else "mv snapshot.img disk.img")
last, began = update("earth", "earth.", "new.earth. 300 IN A 192.0.2.1"), time.monotonic()


def has_noticed():
    time.sleep(0.5)
    return serial(IPS["mars"], "earth.") == last or "rolled-back" in alarms("mars")


right = wait(has_noticed, SECONDS)
figure = f"after {time.monotonic() - began:.0f} s Earth is at serial {last}, and Mars gives {look('mars', 'a.earth.')} with the alarms {alarms('mars')}"
if not right:
    look("mars", "ns.other.earth.")
    wait(lambda: serial(IPS["mars"], "earth.") == last, 15)
    figure += f"; after one miss it gives {look('mars', 'a.earth.')} with {alarms('mars')}"
verdict(right, figure)
