"""Input: A script sends 60,000 updates with `curl -T`, as in http.md. One late line gives a printer an address. The gateway is slow for a few
  seconds: the first line is one large transaction of another zone. curl is killed while it waits for the reply. The operator then gives the
  printer another address, which is acknowledged. No network, disk or clock is at fault.
Fault: The gateway goes on with the dead call's later batches, as if they were new. The operator's change is undone.
Right: The operator's address stays.
Promises: ST2 ("a gateway drops the work of a client that has left"), B13. limits.md excepts only a call that was held up whole.
Cause (by reading): Stalls counts only time spent in a read. The time in UpdateRoutes.awaitSaved is no stall, so each later batch gets a fresh
  lease. The client's close waits behind the unread body, and readPastPauses reads ahead only after a pause of the process.
With --control the call has no lines after the printer's, so the close is seen. Run from the root of a checkout. Exits 1 while the fault is there."""
import glob
import sys
from rig import *
import json

one({"earth.": "", "bulk.earth.": ""})
time.sleep(3)
NAME, token = "printer.earth.", open("earth/operator.token").read().strip()


def line(zone, add, delete=[]):
    return json.dumps({"zone": zone, "add": add, "delete": delete}) + "\n"


def change(old, new):
    return line("earth.", [f"{NAME} 300 IN A {new}"], [f"{NAME} 300 IN A {old}"])


def addresses():
    return sorted(each.to_text() for rrset in ask(EARTH, NAME).answer for each in rrset)


open("long.jsonl", "w").writelines(
    [
        line("bulk.earth.", [f"h{i}.bulk.earth. 300 IN A 10.0.0.1" for i in range(400_000)]),
        change("192.0.2.77", "192.0.2.9"),
    ]
    + [
        line("earth.", [f"h{i}.earth. 300 IN A 10.0.0.1"])
        for i in range(0 if "--control" in sys.argv else 60_000)
    ]
)
open("later.jsonl", "w").write(change("192.0.2.9", "192.0.2.77"))
CURL = f"curl -sS --noproxy '*' -H 'Authorization: Bearer {token}' -X POST http://{EARTH}:8053/v1/updates -T"
upload = bg(f"{CURL} long.jsonl", "curl.log")


def position():
    return [
        int(open(f.replace("/fd/", "/fdinfo/")).read().split()[1])
        for f in glob.glob(f"/proc/{upload.pid}/fd/*")
        if os.readlink(f).endswith("long.jsonl")
    ][0]


last = [-1]


def rests():
    time.sleep(0.2)
    last.append(position())
    return last[-1] == last[-2] > 16_000_000


assert wait(rests, 60), open("curl.log").read()
print(sh("ss -tn | grep 8053"), last[-1], os.path.getsize("long.jsonl"))
upload.kill(), upload.wait()
killed = time.monotonic()
assert not addresses(), "the gateway was too fast for this input"
said = sh(f"{CURL} later.jsonl")
assert addresses() == ["192.0.2.77"], said
wait(lambda: addresses() != ["192.0.2.77"], 20)
verdict(
    addresses() == ["192.0.2.77"],
    f"the operator's 192.0.2.77 was acknowledged; {time.monotonic() - killed:.1f} s after curl's death the name has {addresses()};"
    f" serials {serial(EARTH, 'bulk.earth.')} and {serial(EARTH, 'earth.')}",
)
