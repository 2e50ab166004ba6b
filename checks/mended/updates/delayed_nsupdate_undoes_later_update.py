"""Input: A client signs an RFC 2136 update that adds printer.earth., just as its path to the gateway fails. It times out after 3 s and
  closes. By another path it sends the update again, and 2 s later deletes the name. Both are acknowledged. The first path then returns.
Fault: The client's kernel sends the first update once more. The gateway applies it, and the deleted name is back on every island.
Right: The name stays deleted. The same key has signed a later change of that name, so the first update may be refused or dropped.
Cause: Receipts.once knows only a repeat of the same bytes, and its deadline begins when the gateway reads the request.
  The time of signing is looked at only after a pause of the gateway (Pauses), and nothing paused here.
With --control the path does not fail, so the first update is answered in its turn.
Run from the root of a checkout. Exits 1 while the fault is there."""
from fleet_rig import *
import socket

FIRST_PATH, OTHER_PATH, NAME = "127.0.8.1", "127.0.8.2", "printer.earth."
tools("nft")
federation({"earth": ({"earth.": ""}, "")})


def change(how, *record):
    message = dns.update.UpdateMessage("earth.", keyring=key())
    getattr(message, how)(NAME, *record)
    return message


def saved(message):
    return dns.query.tcp(message, IPS["earth"], 10, source=OTHER_PATH).rcode() == 0


def is_still_sending():
    return bool(sh(f"ss -Htn state fin-wait-1 src {FIRST_PATH}"))


time.sleep(
    12
)  # a slow start may count as a pause, after which the gateway does look at the time of signing
first = socket.create_connection((IPS["earth"], 53), 3, (FIRST_PATH, 0))
if not CONTROL:
    must(
        "nft add table ip path; nft add chain ip path c '{ type filter hook input priority 0; }'\n"
        f"nft add rule ip path c ip saddr {FIRST_PATH} drop"
    )
dns.query.send_tcp(first, change("add", 300, "A", "192.0.2.9").to_wire())
try:
    answered = bool(first.recv(512))
except TimeoutError:
    answered = False
first.close()
assert answered == CONTROL, "the path did not behave as the script meant"

assert saved(change("add", 300, "A", "192.0.2.9"))
time.sleep(2)
assert saved(change("delete"))
deleted = look("earth", NAME)
assert deleted.kind == "NXDOMAIN", deleted
if not CONTROL:
    must("nft delete table ip path")
assert wait(lambda: not is_still_sending(), 60), "the first update never left"
wait(lambda: look("earth", NAME).values, 5)
seen = look("earth", NAME)
verdict(
    seen.kind == "NXDOMAIN",
    f"after the acknowledged deletion: {deleted}; once the first path is back: {seen}",
)
