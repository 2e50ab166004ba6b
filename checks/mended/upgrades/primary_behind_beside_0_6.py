"""Input: Four islands run 0.6. Earth follows shop.earth., whose primary adds new. under a mistyped serial. Earth and Luna are then upgraded.
  Mars holds the zone whole, and Luna and Venus name by name. Later the serial is mended.
Right: Every island marks www. stale. All but Mars, whose release knows no caveats, give a ticket for new. In the end all answer it, fresh.
Run from the root of a checkout, with BIND installed. Exits 1 while the fault is there."""
from releases_rig import release

OLD = release("8884921d") + "/bin/interisland"
import fleet_rig  # noqa: E402
from known_rig import *  # noqa: E402

PRIMARY, ZONE = "127.0.9.1", "shop.earth."


def serve(text, number):
    return bind(PRIMARY, {ZONE: zone_file(ZONE, text, number, "shop.db")})


def replace(server, number):
    server.kill()
    server.wait()
    server = serve("www A 192.0.2.1\nnew A 192.0.2.3", number)
    notify("earth", ZONE, PRIMARY)
    return server


def seen(host):
    return {name: look(name, f"{host}.{ZONE}") for name in IPS}


server = serve("www A 192.0.2.1", 100)
fleet_rig.II = OLD
islands = {name: ({name + ".": ""}, "") for name in ("earth", "luna", "venus")}
islands["mars"] = ({"mars.": ""}, f"--replicate {ZONE}")
federation(islands, [("earth", name) for name in ("luna", "venus", "mars")])
do("earth", f"primary add {ZONE} {PRIMARY}")
assert wait(lambda: all(each.values for each in seen("www").values()))
server = replace(server, 7)
assert wait(lambda: "primary-behind" in alarms("earth"))
fleet_rig.II = II
for name in ("earth", "luna"):
    stop(name)
    run(name)
stale = wait(lambda: all("3" in each.codes for each in seen("www").values()), 150)
seen("new")
time.sleep(5)
during = seen("new")
waits = all(each.kind == "pending" for name, each in during.items() if name != "mars")
replace(server, 101)
mended = wait(lambda: all(each.values and not each.codes for each in seen("new").values()), 100)
verdict(
    stale and waits and mended,
    f"stale: {stale}; during: {during}; after: {seen('new')}; { {name: alarms(name) for name in IPS} }",
)
