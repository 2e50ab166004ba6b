"""Input: Earth has `resolver add .` with the site's Unbound, which forwards earth. to the gateway, as docs/guide/existing-dns.md expects
  that it may ("the resolver itself asks a gateway"). www.lab.earth. is in use, so Unbound has it cached. One update then delegates
  lab.earth. to the lab's own server, where the name has another address.
Fault: The gateway fetches the delegated name from Unbound's cache. At each refresh Unbound asks the gateway, which answers from the
  fetched copy, and that confirms the copy. Earth and Mars give the old address for good, as fresh, with no alarm. No zone has it.
Right: Once the TTL and the staleness bound have passed, the name has the child's address, or fails, or is at least marked stale.
Promises: B1, B19, X7, X9, X11.
Cause: Inquiry.read takes the gateway's own answer for a confirmation: only overrides are filtered (OverrideFilter). Walk.resolveBelowCut
  serves the fetched copy also to the very resolver that it is fetched from.
With --first the resolver is a BIND that forwards earth. to the gateway with BIND's default, `forward first`, and lab.earth. is delegated from the
  start. The first fetch is right, as BIND iterates after the gateway's SERVFAIL. The child then changes the address, which never arrives.
With --alias the name is an alias of the old address, and Unbound has it cached.
With --control Unbound has a stub-zone in place of the forward-zone.
Run from the root of a checkout. Exits 1 while the fault is there."""
import sys

from reports_rig import *

NAME, RESOLVER, CHILD, ROOT, FIRST = (
    "www.lab.earth.",
    "127.0.9.1",
    "10.9.0.1",
    "10.9.0.2",
    "--first" in sys.argv,
)
OLD, NEW, BOUND = "192.0.2.1", "192.0.2.2", 20
CUT = f"lab.earth. NS ns.lab.earth.\nns.lab.earth. A {CHILD}\n"
open("lab.db", "w").write(
    plain("lab.earth.", f"www 5 A {OLD if FIRST else NEW}\n").replace("192.0.2.53", CHILD)
)
bind(
    CHILD, body=f'zone "lab.earth" {{ type primary; file "{D}/lab.db"; allow-update {{ any; }}; }};'
)
BEFORE = (
    f"www.lab 15 CNAME old\nold 15 A {OLD}\n" if "--alias" in sys.argv else f"www.lab 15 A {OLD}\n"
)
federation(
    {"earth.": plain("earth.", CUT if FIRST else BEFORE)},
    earth_more="--suffix earth.,.",
)
if FIRST:
    open("root.db", "w").write(
        f"$TTL 300\n. SOA ns. admin. 1 1 1 1 5\n. NS ns.\nns. A {ROOT}\n{NAME} 5 A {OLD}\n"
    )
    bind(ROOT, body=f'zone "." {{ type primary; file "{D}/root.db"; allow-update {{ any; }}; }};')
    open("hints", "w").write(f". 300 NS ns.\nns. 300 A {ROOT}\n")
    bind(
        RESOLVER,
        "recursion yes; allow-recursion { any; }; dnssec-validation no;",
        f'zone "." {{ type hint; file "{D}/hints"; }}; zone "earth" {{ type forward; forwarders {{ {EARTH}; }}; }};',
    )
else:
    kind = "stub" if CONTROL else "forward"
    open("unbound.conf", "w").write(
        f'server:\n interface: {RESOLVER}\n username: ""\n chroot: ""\n directory: "{D}"\n pidfile: ""\n use-syslog: no\n do-ip6: no\n'
        f' do-not-query-localhost: no\n module-config: "iterator"\n{kind}-zone:\n name: "earth."\n {kind}-addr: {EARTH}\n'
    )
    bg("unbound -d -c unbound.conf", "unbound.log")
print(order(f"resolver add . {RESOLVER} --min-ttl 2"))
print(order(f"zone set . --stale-after {BOUND}"))
if not FIRST:
    assert wait(lambda: addresses(MARS, NAME) == [OLD]) and wait(
        lambda: addresses(RESOLVER, NAME) == [OLD]
    )
    update = dns.update.UpdateMessage("earth.", keyring=key())
    update.delete("www.lab")
    update.add("lab", 300, "NS", "ns.lab.earth.")
    update.add("ns.lab", 300, "A", CHILD)
    assert dns.query.tcp(update, EARTH, 10).rcode() == 0
else:
    assert wait(lambda: addresses(MARS, NAME) == [OLD]), "the name was not fetched"
    for zone, server in (("lab.earth.", CHILD), (".", ROOT)):
        update = dns.update.UpdateMessage(zone)
        update.replace(NAME, 5, "A", NEW)
        assert dns.query.tcp(update, server, 10).rcode() == 0
assert addresses(CHILD, NAME) == [NEW]
wait(lambda: addresses(MARS, NAME) == [NEW], 3 * BOUND)
print(sh(f"curl -s --noproxy '*' 'http://{MARS}:8053/v1/lookup?name={NAME}'"))
print(order("resolver list"), order("status").splitlines()[0], sep="\n")
got, marks = addresses(MARS, NAME), [option.to_text() for option in ask(MARS, NAME).options]
verdict(
    got != [OLD] or marks,
    f"with TTLs of up to 15 s and a bound of {BOUND} s, the child has {NEW}, and Mars ends with {got}, marked {marks}",
)
