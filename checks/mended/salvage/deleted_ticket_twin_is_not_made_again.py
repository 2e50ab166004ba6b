"""Input: The folder `tickets-twin` of a lone gateway is deleted while it runs, after its first ticket, as by a clean-up of what looks like a copy. For 20 s hosts get
  tickets for Earth's names, with the link down. The gateway is killed, one bit flips in the middle of its ticket journal, and it is started.
Fault: The twin was not made again, and no alarm said so. So the one bad bit stops the gateway: it refuses every lookup under
  `untrusted-folder` until an operator gives `vouch --accept-loss`. Row J8 and `deleted_log_twin_is_not_made_again` are only of the log's twin.
Right: The gateway answers and has every ticket. Or it raised an alarm while it had no twin.
Promises: DL1, N1, B15, B16.
Cause (by reading): `JournalFiles.prepare` copies the twin only if `!twinned`, and looks again only for the mark. `RocksDisk.overwrite`
  keeps each file open, so it goes on writing to the unlinked ones. The same holds if `tickets/` is deleted: give --first.
With --control nothing is deleted.
Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from fleet_rig import *

deleted, damaged = (
    ("tickets", "tickets-twin") if "--first" in sys.argv else ("tickets-twin", "tickets")
)
federation({"earth": ({"earth.": ""}, ""), "mars": ({"mars.": ""}, "")}, [("earth", "mars")])
cut("mars")
assert wait(lambda: list(D.glob("mars/data/*/tickets-twin/journal-1"))), "the gateway has no twin"
data = next(D.glob("mars/data/*"))
get("mars", "/v1/lookup?name=first.earth")
time.sleep(2)
if not CONTROL:
    shutil.rmtree(data / deleted)
tickets = []
for k in range(100):
    tickets.append(get("mars", f"/v1/lookup?name=n{k}.earth")["ticket"])
    warned = [
        each for each in alarms("mars") if "ticket" in each or "disk" in each or "twin" in each
    ]
    if warned:
        verdict(not CONTROL, f"the operator is told: {warned}")
    time.sleep(0.2)
stop("mars")
with open(data / damaged / "journal-0", "r+b") as file:
    place = len(file.read().rstrip(b"\0")) // 2
    os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, place)[0] ^ 1]), place)
NODES["mars"] = bg(f"{II} node mars/mars-1.toml", "mars.log")
if not wait(lambda: look("mars", "ns.mars.").values, 25):
    verdict(
        False,
        f"no alarm was raised; after one bad bit a local name gets {look('mars', 'ns.mars.')}, under {alarms('mars')}",
    )
lost = [each for each in tickets if get("mars", "/v1/tickets/" + each).get("status") != "pending"]
verdict(not lost, f"the gateway answers, and {len(lost)} of {len(tickets)} tickets are lost")
