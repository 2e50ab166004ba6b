"""Input: Headquarters has the suffixes hq., with a wildcard, and depot. The site shop.hq. joins after its backup. It is restored with its sites
out of reach. The operator gives `resume depot. --no-wait`, as no site lies there, and a plain `resume hq.`.
Fault: hq.'s wildcard answers for the forgotten site's names, as fresh, though no order for hq. had `--no-wait`, and hq. still waits to be published.
Right: They miss. "Names that they lack miss until then, even under a wildcard or a delegation" (docs/guide/runbooks.md).
Promises: B1, A8. 8058c345 caused it.
Cause: OwnSuffixes.areCutsVouchedFor is `!paused`, for the whole island, so Claims.ownState gives VOUCHED to a suffix whose order is only saved.
With --reversed the two orders change places. With --control neither has `--no-wait`.
Run from the root of a checkout. Exits 1 while the fault is there."""
from known_rig import *

NAME = "www.shop.hq."
federation({"hq": ({"hq.": "* A 10.1.1.1", "depot.": ""}, "--suffix hq.,depot.")})
add_site("ship", more="--suffix ship.fleet.")
do("hq", "backup hq.backup")
add_site("shop", more="--suffix shop.hq.")
update("shop", "shop.hq.", f"{NAME} 300 IN A 10.2.2.2")
assert wait(lambda: look("hq", NAME).values == ["10.2.2.2"]), look("hq", NAME)
cut("hq")
restore("hq", "hq.backup")
orders = ["resume depot." + " --no-wait" * (not CONTROL), "resume hq."]
for each in orders[::-1] if "--reversed" in sys.argv else orders:
    print(each, "->", do("hq", each).strip())
print(*do("hq", "resume").splitlines()[:2], sep="\n")
seen = watch("hq", NAME, "A", lambda reply: reply.values, 4)
verdict(
    not seen.values,
    f"{NAME} is 10.2.2.2 at its site, and headquarters gives: {seen}; alarms: {alarms('hq')}",
)
