"""Input: Two programs on one host read its inbox, each from its own place. One has read both answers, and goes on polling. The other is behind.
  The first answer's name is dropped, and the link fails. Both poll for eight minutes of the gateway's clock, which runs four times as fast.
Fault: The one that is behind gets 503 for as long as the link is down, so it never gets the second answer either. 4e555b16f lets it read on.
Right: After five minutes the entry is given as `incomplete`.
Promises: T26, B17.
Cause: InboxHolds.Page.finish removes the inbox's timer after any page that lacks no name, even an empty one at another place.
With --control the first program does not poll. With --real the clock is left alone.
Run from the root of a checkout. Exits 1 while the fault is there."""
import glob
import sys
from fleet_rig import *

federation(
    {"shore": ({"shore.": "* A 192.0.2.1"}, ""), "ship": ({"ship.": ""}, "")}, [("shore", "ship")]
)
for count, name in enumerate(("a.old.shore", "a.new.shore"), 1):
    get("ship", "/v1/lookup?name=" + name)
    assert wait(
        lambda: len(get("ship", "/v1/inbox?after=0")["answers"]) == count, 60
    ), "no miss is answered"
do("ship", "names drop old.shore.")
time.sleep(3)
cut("ship")
stop("shore")

SPEED = 1 if "--real" in sys.argv else 4
if SPEED > 1:
    stop("ship")
    library = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    assert library, "libfaketime is not installed"
    must("mount -t tmpfs none /dev/shm")  # it leaves files there
    NODES["ship"] = sp.Popen(
        f"exec {II} node ship/ship-1.toml",
        shell=True,
        env=os.environ | {"LD_PRELOAD": library[0], "FAKETIME": f"+0 x{SPEED}"},
        stdout=open("ship.log", "a"),
        stderr=sp.STDOUT,
    )
    assert wait(lambda: get("ship", "/v1/status")["answering"], 90), open("ship.log").read()


def behind():
    return get("ship", "/v1/inbox?after=0")


assert wait(lambda: "fetched again" in behind().get("error", ""), 15), behind()
began = time.monotonic()
while (minutes := (time.monotonic() - began) * SPEED / 60) < 8 and not (reply := behind()).get(
    "answers"
):
    if not CONTROL:
        get("ship", "/v1/inbox?after=2")
    time.sleep(20 / SPEED)
verdict(
    bool(reply.get("answers")),
    f"after {minutes:.1f} minutes the reader that is behind gets {str(reply)[:200]}",
)
