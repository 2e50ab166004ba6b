"""Input: Earth holds an outside name whose TTL is 2 s, through BIND as its resolver, with a staleness bound of 20 s. One host asks for ten
new names a second in a domain whose server is dead, as a mail filter or a tracker does. The held name's address then changes.
Fault: Each of those looks takes 7 s to time out, and new names always go before refreshes, so they fill all 32 places for as
long as the host goes on. No held name is looked up again, yet none counts as failing, so the zone's age stays nil. The old
address is served as fresh far past the bound, although the resolver has the new one at once.
Right: The name is looked up again by its TTL, or at the least its answer is marked stale past the bound.
Promises: X9, S1 and B19. Cause: Fetchers gives new names Agenda.AT_ONCE, which outranks every timer with no share kept for
them, and OutsideZone.note counts age only from failures, not from looks that are overdue.
With --control the host's new names are in a domain that answers. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from rig import *
import json
import socket
import threading

tools("named")
RESOLVER, DEAD, NAME = "127.0.2.1", "127.0.2.3", "www.example.com."
one(more="--suffix earth.,.")
open("example.zone", "w").write(HEAD.format("example.com.", 1) + "www 2 A 192.0.2.1\n")
silent = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
silent.bind((DEAD, 53))
named(
    RESOLVER,
    f'view "site" {{ recursion yes; forward only; forwarders {{ {DEAD}; }};\n'
    'zone "example.com." { type primary; file "example.zone"; allow-update { any; }; notify no; }; };',
)


def address(ip):
    return str(ask(ip, NAME).answer[0][0])


assert wait(lambda: address(RESOLVER) == "192.0.2.1", 20), sh("tail named.log")
order(f"resolver add . {RESOLVER} --min-ttl 2 --stale-after 20")
assert wait(lambda: address(EARTH) == "192.0.2.1", 20), "the name is not held"


def host():
    for number in range(700):
        ask(EARTH, f"id{number}.{'example.com.' if '--control' in sys.argv else 'dead.org.'}")
        time.sleep(0.1)


threading.Thread(target=host, daemon=True).start()
time.sleep(8)
change = dns.update.UpdateMessage("example.com.")
change.replace("www", 2, "A", "192.0.2.2")
assert dns.query.tcp(change, RESOLVER, 5).rcode() == 0
changed = time.monotonic()
assert wait(
    lambda: address(RESOLVER) == "192.0.2.2", 10
), "the resolver does not have the new address"
wait(lambda: address(EARTH) == "192.0.2.2", 50)
print(order("resolver list"))
reply = json.loads(sh(f"{II} lookup {NAME} --json --server http://{EARTH}:8053"))
verdict(
    address(EARTH) == "192.0.2.2" or reply["stale"],
    f"{time.monotonic() - changed:.0f} s after the change the resolver gives {address(RESOLVER)}, and the gateway {address(EARTH)}, "
    f"with stale={reply['stale']} and age {reply['age_s']} s (bound 20 s)",
)
