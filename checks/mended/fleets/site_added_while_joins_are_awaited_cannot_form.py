"""Input: headquarters holds fleet. It is restored and resumed while a site that stores joins is away. Its operator gives
`site add`, which succeeds with no warning. The absent site returns, and the new folder is started at its site.
With --control the absent site returns before the `site add`.
Fault: the new gateway never starts: "the zone shop.fleet. is still held by hq, which has yet to sign its suffix over to shop".
If its link is among the three fastest, headquarters also awaits joins from that very site, and signs nothing until it has heard
it. So each waits for the other, and no zone of headquarters is published to the fleet until a further order.
Right: `site add` is refused, or writes a folder that forms. The alarm clears when the site that stored joins is back.
Promises: E1, E18, B14.
Cause: Giving.isReady signs nothing while the order to resume is deferred, so the site's federation file has no deed.
ForgottenJoins.witnesses takes the present keepers, even one that was added after the restore."""
from mixed_fleet_rig import *

federation({"hq": ({"hq.": "", "fleet.": ""}, "--suffix hq. --suffix fleet.")})
add_site("keeper", more="--suffix keeper.fleet. --replicate hq.")
assert wait(lambda: attempt("keeper", "zone export hq.")[0] == 0)
do("hq", "backup hq.backup")
stop("keeper")
offline("hq", "restore hq.backup CONFIG --replace")
do("hq", "resume --all")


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
if code:
    verdict(True, "the order was refused")
if not CONTROL:
    run("keeper")
published = wait(lambda: "new-epoch" in alarms("keeper"), 30)
node = bg(f"{program('shop')} node shop/shop-1.toml --form", "shop.log")
assert wait(
    lambda: node.poll() is not None or look("shop", "shop.fleet.", "SOA").kind == "NOERROR", 60
)
published = published or wait(lambda: "new-epoch" in alarms("keeper"), 20)
print(alarm_texts("hq"))
verdict(
    node.poll() is None and published,
    f"headquarters' zones are published: {published}; the shop: {sh('tail -n 1 shop.log')}",
)
