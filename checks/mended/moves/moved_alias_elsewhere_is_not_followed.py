"""Input: Mars preloads three aliases of outside names, which Earth resolves: www.earth. and www.luna., both held name by name, and its own
www.mars. With the links up, each is pointed at another outside name. Twenty seconds later the link is lost.
Fault: Nobody asks for the new targets of www.luna. and www.mars., so these preloaded names miss for the whole outage.
Right: All three are answered, as www.earth. is, and as www.luna. now is where luna. is held whole.
Promises: X8, T6; docs/reference/misses.md: "the targets of aliases stay for as long as a held name needs them".
Cause: Keeper.stepsFor calls stepForTarget only if the alias's zone is whole, but a reply brings along only a target of the same origin, and
Keeper.stepFor(Need) leaves out a resolver's zone. An alias of an own zone has no row at all.
With --control Mars holds luna. whole, and www.mars. is not moved.
Run from the root of a checkout. Exits 1 while the fault is there."""

from reports_rig import *
from clients_rig import Resolver, RESOLVER

PLACES = {"earth": EARTH, "luna": LUNA, "mars": MARS}
resolver = Resolver(ttl=300)
resolver.records = {
    f"{colour}.{name}.example.": {"A": "192.0.2.1"}
    for colour in ("blue", "green")
    for name in PLACES
}
nodes = federation(
    {"earth.": plain("earth.")},
    {"mars": "--replicate luna." if CONTROL else "", "luna": ""},
    earth_more="--suffix earth.,.",
)
order(f"resolver add . {RESOLVER}")


def point(name, colour):
    update = dns.update.UpdateMessage(name + ".", keyring=key(name))
    update.replace("www", 300, "CNAME", f"{colour}.{name}.example.")
    assert dns.query.tcp(update, PLACES[name], 10).rcode() == 0


for name in PLACES:
    point(name, "blue")
assert wait(lambda: serial(MARS, "luna.") == 2), "Mars never heard Luna"
open("names.txt", "w").write("".join(f"www.{name}.\n" for name in PLACES))
assert wait(
    lambda: sp.run(
        f"{II} preload names.txt --server http://{MARS}:8053 --token-file mars/operator.token",
        shell=True,
    ).returncode
    == 0
)
for name in ["earth", "luna"] if CONTROL else PLACES:
    point(name, "green")
time.sleep(20)
end(nodes["earth"])
lost = [f"www.{name}." for name in PLACES if not addresses(MARS, f"www.{name}.")]
verdict(not lost, f"in the outage these preloaded names miss: {lost}")
