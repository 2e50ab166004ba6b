"""Input: Earth follows a catalog at two BIND addresses. The second lags ("one may lag"): it has not yet got the newest member, and says NOTAUTH for it.
Earth serves that member from the first, with no alarm. Earth is then restored and resumed. Both addresses are up throughout.
Fault: The member misses, none of Earth's zones is published, and absent names miss (`awaits-catalog`) until the second address catches up or `rewind` is given.
The alarm says to bring back an address that is up.
Right: Both addresses have replied, and one that lacks the zone offers no newer serial, so the member is copied from the first.
Promises: docs/guide/existing-dns.md ("confirmed only once both addresses have replied"), B14.
Cause: Offers.better takes a NOTAUTH or REFUSED as it takes silence, so Check.offerOf sees the address as unheard. Caused by 03e6ca89.
With --control, the second address has the member too.
Run from the root of a checkout, with BIND installed. Exits 1 while the fault is there."""
from known_rig import *

CATALOG, NAME, FIRST, SECOND = "zones.cat.", "www.new.earth.", "127.0.9.1", "127.0.9.2"
for ip, members in ((FIRST, ["a", "new"]), (SECOND, ["a"] + ["new"] * CONTROL)):
    files = {
        f"{name}.earth.": zone_file(f"{name}.earth.", "www A 192.0.2.1", name=f"{name}-{ip}.zone")
        for name in members
    }
    bind(
        ip,
        files
        | {
            CATALOG: zone_file(
                CATALOG, 'version TXT "2"\na.zones PTR a.earth.', name=f"catalog-{ip}.zone"
            )
        },
    )
federation({"earth": ({"earth.": ""}, "")})
do("earth", f"primary add {CATALOG} {FIRST},{SECOND} --catalog")
do("earth", "backup earth.backup")
edit(FIRST, CATALOG, "add", "new.zones", 300, "PTR", "new.earth.")
notify("earth", CATALOG, FIRST)
assert wait(lambda: look("earth", NAME).values)
restore("earth", "earth.backup")
do("earth", "resume --all")
seen = watch("earth", NAME, "A", lambda seen: seen.values, 20)
verdict(
    seen.values,
    f"{NAME}: {seen}; alarms: {[(each['kind'], each['cause'][:150]) for each in get('earth', '/v1/status')['alarms']]}",
)
