"""Input: a ship joins after headquarters' backup, and the site that stores joins has that join. Headquarters is restored and
resumed while that site is away, so it raises `awaits-joins`. Its operator adds a new shop with `site add`, which succeeds with no
warning. The absent site then returns. With --control it returns before the `site add`.
Fault: the shop is given the ship's number. Headquarters rejects the ship's join when it is handed back, and clears `awaits-joins`.
The ship is out of the fleet for good: its names are REFUSED, and its saved updates reach nobody. The site that knew the ship goes
on serving its old address, and never answers a name of the new shop. The `party add` that the alarm advises is refused, even
after `site remove shop`, which retires that number (--mend shows both).
Right: `site add` is refused while joins are awaited, or takes a number that no forgotten site can have. All three then work.
Promises: E13, E18, E19, B1, B14, B17.
Cause: RetiredNumbers.firstFree takes the lowest number that the backup lacks, and nothing checks Directory.awaitsJoins."""
from mixed_fleet_rig import *

federation({"hq": ({"hq.": ""}, "")})
add_site("keeper", more="--suffix keeper.fleet.")
do("hq", "subscribe '*.fleet.'")
do("hq", "backup hq.backup")
add_site("ship", more="--suffix ship.fleet.")
update("ship", "ship.fleet.", "www.ship.fleet. 60 IN A 192.0.2.1")
assert wait(lambda: all(look(name, "www.ship.fleet.").values for name in ("hq", "keeper")), 30)
time.sleep(2)
stop("keeper")
offline("hq", "restore hq.backup CONFIG --replace")
do("hq", "resume --all")
do("hq", "backup hq.backup --supersede")
assert "awaits-joins" in alarms("hq")


def keeper_returns():
    run("keeper")
    assert wait(lambda: "awaits-joins" not in alarms("hq"), 90)


if CONTROL:
    keeper_returns()
code, out, err = attempt(
    "hq",
    f"site add shop --out shop --host {address('shop')} --suffix shop.fleet. "
    f"--headquarters {IPS['hq']}:4556 --bits-per-s 2000000 --delay-s 0.05",
)
say("site add:", out, err)
if not code:
    run("shop")
if not CONTROL:
    keeper_returns()
if code:
    shutil.rmtree("shop", ignore_errors=True)
    add_site("shop", more="--suffix shop.fleet.")
assert wait(lambda: update("shop", "shop.fleet.", "www.shop.fleet. 60 IN A 192.0.2.2"))
update(
    "ship",
    "ship.fleet.",
    "www.ship.fleet. 60 IN A 192.0.2.2",
    delete=["www.ship.fleet. 60 IN A 192.0.2.1"],
)


def seen():
    return {
        f"{site} at {name}": look(name, f"www.{site}.fleet.")
        for name in ("hq", "keeper")
        for site in ("ship", "shop")
    }


right = wait(lambda: all(each.values == ["192.0.2.2"] for each in seen().values()), 60)
print(do("hq", "party list"), {name: alarms(name) for name in NODES})
if not right and "--mend" in sys.argv:  # what the alarm advises
    open("ship.toml", "w").write(do("ship", "party export ship"))
    print(
        attempt("hq", "party add ship.toml"),
        attempt("hq", "site remove shop"),
        attempt("hq", "party add ship.toml"),
        sep="\n",
    )
verdict(right, str(seen()))
