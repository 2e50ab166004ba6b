"""Input: Earth follows corp.earth. at two BIND addresses, of which the second lags ("one may lag"). A backup has serial 1. Hosts are then given
serial 4, while the second address is still at 2. The gateway's disk is lost, and the first address is down too, as when their room fails.
The island is restored and resumed. No primary goes back, and the first address returns later with serial 4.
Fault: The lagging address alone confirms the zone. Hosts get serial 2 and an old address, as fresh, and no alarm tells of the silent address.
Right: After a restore the zone is withheld until both addresses have been heard, or until `rewind`, as it is with one silent address.
Promises: B12, A3; docs/design/promises.md, P2 ("withheld until it has been compared whole with the primary's copy").
Cause: Check.newestFirst and Offers.better settle for whichever address replies, also when FollowedZones.awaitsComparison.
With --control, the first address stays up.
Run from the root of a checkout, with BIND installed. Exits 1 while the fault is there."""
from known_rig import *

ZONE, NAME, FIRST, SECOND = "corp.earth.", "db.corp.earth.", "127.0.9.1", "127.0.9.2"
for ip in (FIRST, SECOND):
    bind(ip, {ZONE: zone_file(ZONE, "db A 192.0.2.1", name=f"{ip}.zone")})
federation({"earth": ({"earth.": ""}, "")})
do("earth", f"primary add {ZONE} {FIRST},{SECOND}")
do("earth", "backup earth.backup")
for ip, last in ((FIRST, 4), (SECOND, 2)):
    for number in range(2, last + 1):
        edit(ip, ZONE, "replace", "db", 300, "A", f"192.0.2.{number}")
notify("earth", ZONE, FIRST)
assert wait(lambda: serial(IPS["earth"], ZONE) == 4)
before = look("earth", NAME)

if not CONTROL:
    must(
        f"nft add table ip away; nft add chain ip away c '{{ type filter hook input priority 0; }}'; nft add rule ip away c ip daddr {FIRST} reject"
    )
restore("earth", "earth.backup")
do("earth", "resume --all")
seen = watch("earth", NAME, "A", lambda seen: seen.values, 40)
raised = alarms("earth")
sh("nft delete table ip away")
notify("earth", ZONE, FIRST)
assert wait(lambda: serial(IPS["earth"], ZONE) == 4), "the first address was not followed again"
verdict(
    not is_older(seen.serials.get(ZONE), 4),
    f"before the restore: {before}; after it: {seen}, with the alarms {raised}",
)
