"""Input: Mars holds earth. whole, where www.earth. is an alias of the outside name blue.cdn.example. The operator preloads www.earth. until the
  command exits with 0. With the link still up, Earth points the alias at green.cdn.example. Half a minute later the link is lost.
Fault: Mars takes the new alias, and never asks for its target. The preloaded name misses for the whole outage.
Right: A preloaded name is held and kept current, as it is where earth. is held name by name.
Promises: X8, T6, O28.
Cause: Only a reply brings an alias's target along (ReplyWriter.tell), and Refetcher follows a moved alias only for an answered ticket.
  A preload has no ticket, and nothing looks at the names that Partials.keep lists when a feed changes them.
With --control Mars holds earth. name by name.
Run from the root of a checkout. Exits 1 while the fault is there."""

from reports_rig import *
from clients_rig import Resolver, RESOLVER, errors

resolver = Resolver(ttl=300)
resolver.records = {
    "blue.cdn.example.": {"A": "192.0.2.1"},
    "green.cdn.example.": {"A": "192.0.2.2"},
}
nodes = federation(
    {"earth.": plain("earth.", "www CNAME blue.cdn.example.\n")},
    {"mars": "" if CONTROL else "--replicate earth."},
    earth_more="--suffix earth.,.",
)
order(f"resolver add . {RESOLVER}")
assert wait(lambda: serial(MARS, "earth.") == 1)
time.sleep(3)
open("names.txt", "w").write("www.earth.\n")
assert wait(
    lambda: sp.run(
        f"{II} preload names.txt --server http://{MARS}:8053 --token-file mars/operator.token",
        shell=True,
    ).returncode
    == 0
)
assert addresses(MARS, "www.earth.") == ["192.0.2.1"]
update = dns.update.UpdateMessage("earth.", keyring=key())
update.replace("www", 300, "CNAME", "green.cdn.example.")
assert dns.query.tcp(update, EARTH, 10).rcode() == 0 and wait(lambda: serial(MARS, "earth.") == 2)
time.sleep(30)
end(nodes["earth"])
verdict(
    addresses(MARS, "www.earth."),
    f"in the outage the preloaded www.earth. gets {addresses(MARS, 'www.earth.') or errors(ask(MARS, 'www.earth.'))}",
)
