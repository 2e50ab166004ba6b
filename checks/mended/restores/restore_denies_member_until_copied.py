"""Input: A catalog gains b.earth. after Earth's backup, and hosts use it. Earth is restored and resumed. The primary gives the catalog,
but cannot yet give that zone.
Fault: earth. denies the member's names with NXDOMAIN until its copy is in. With a sound primary that is only for a moment.
Right: They miss, as they do while the catalog is unread.
Promises: B1, A8. ea48c528 missed it.
Cause: Upstream clears the catalog's unread mark at Catalogued, when its new members have no zone yet.
With --control, the primary has the zone, and the host asks once it is copied.
Run from the root of a checkout, with BIND installed. Exits 1 while the fault is there."""
from known_rig import *

PRIMARY, CATALOG, NAME = "127.0.9.1", "cat.test.", "www.b.earth."
catalog = {CATALOG: zone_file(CATALOG, 'version TXT "2"')}
member = {"b.earth.": zone_file("b.earth.", "www A 10.0.0.2")}
server = bind(PRIMARY, catalog | member)
federation({"earth": ({"earth.": ""}, "")})
do("earth", f"primary add {CATALOG} {PRIMARY} --catalog")
do("earth", "backup earth.backup")
edit(PRIMARY, CATALOG, "add", "b.zones", 300, "PTR", "b.earth.")
notify("earth", CATALOG, PRIMARY)
assert wait(lambda: look("earth", NAME).values)
before = look("earth", NAME)
server.kill()
server.wait()
bind(PRIMARY, catalog | member if CONTROL else catalog)
restore("earth", "earth.backup")
do("earth", "resume --all")
time.sleep(8)
after = look("earth", NAME)
verdict(
    after.kind != "NXDOMAIN",
    f"before the restore: {before}; after it: {after}; alarms: {alarms('earth')}",
)
