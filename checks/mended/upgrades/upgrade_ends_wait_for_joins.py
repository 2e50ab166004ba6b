"""Input: headquarters holds fleet. and runs 0.5.0. A ship joins after its backup. Headquarters is restored and resumed while the
ship and the site that stores joins are away, so it raises `awaits-joins`. It is then upgraded. With --new-restore the new package
restores the backup of 0.5.0 instead. With --control headquarters runs the new version throughout.
Fault: the wait ends at once, though no site has been heard. Headquarters denies the ship's saved name.
Right: `awaits-joins` stands, and the name misses, until the site that stores joins is heard.
Promises: B1, E13, E18; docs/guide/runbooks.md, "Resume a headquarters".
Cause: 549d448f. Without the NUMBERS row, which no restore by 0.5 writes, ForgottenJoins.firstNumber is 1. So isNewcomer is true
of every party numbered 1 to 10,000, and none is left as a witness."""
from mixed_fleet_rig import *

if not CONTROL:
    AT_OLD.add("hq")
    AT_BETWEEN.update(("keeper", "ship"))
federation({"hq": ({"hq.": "", "fleet.": ""}, "--suffix hq. --suffix fleet.")})
add_site("keeper", more="--suffix keeper.fleet.")
do("hq", "backup hq.backup")
add_site("ship", more="--suffix ship.fleet.")
assert wait(lambda: update("ship", "ship.fleet.", "www.ship.fleet. 60 IN A 192.0.2.1"))
assert wait(lambda: look("keeper", "www.ship.fleet.").values)
stop("keeper")
stop("ship")
if "--new-restore" in sys.argv:
    AT_OLD.clear()
offline("hq", "restore hq.backup CONFIG --replace")
do("hq", "resume --all")
say("restored:", alarms("hq"), look("hq", "www.ship.fleet."))
if AT_OLD:
    assert "awaits-joins" in alarms("hq")
upgrade("hq")
wrong = wait(lambda: look("hq", "www.ship.fleet.").kind == "NXDOMAIN", 8)
verdict(
    not wrong and "awaits-joins" in alarms("hq"),
    f"hq says {look('hq', 'www.ship.fleet.')}; alarms {alarms('hq')}",
)
