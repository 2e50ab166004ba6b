"""Input: Headquarters has the zones hq. and depot.hq., and one site holds hq. whole. Later hq. takes ordinary updates, and
depot.hq. is merged into it: its names are added to hq., and it is then removed. After that a second site joins with
--replicate hq., on a link of 64 kbit/s. No link fails.
Fault: The new site answers NXDOMAIN for gate.depot.hq., a name that has never ceased to exist, until it has caught up.
Right: the name is answered or misses, and is never denied.
Promises: A8, B1; docs/design/feeds.md, "Order on the link".
Cause: Serving.copyFor gives a new subscriber the copy that was kept from the first, which is older than the merge, beside
the present zone list, which lacks depot.hq. Replicas.install shows that copy at once. Remnants.leave makes a dropped zone's
names miss only at an island that saw the zone leave the list.
With --control, there is no first site, and so no kept copy.
Run from the root of a checkout. Exits 1 while the fault is there."""
from fleet_rig import *
import random

NAME = "gate.depot.hq."
federation({"hq": ({"hq.": "", "depot.hq.": "gate A 192.0.2.7"}, "")})
if not CONTROL:
    add_site("first", more="--replicate hq.")
    assert wait(lambda: attempt("first", "zone export hq.")[0] == 0), "the first site did not fill"
chance = random.Random(1)
for batch in range(30):
    update(
        "hq",
        "hq.",
        *(f'h{batch}-{each}.hq. 300 IN TXT "{chance.randbytes(60).hex()}"' for each in range(100)),
    )
merged = update("hq", "hq.", f"{NAME} 300 IN A 192.0.2.7")
do("hq", "zone remove depot.hq.")
assert look("hq", NAME).values == ["192.0.2.7"]
do(
    "hq",
    f"site add shop --out shop --host {address('shop')} --headquarters {IPS['hq']}:4556 --bits-per-s 64000 --delay-s 0.05 --replicate hq.",
)
run("shop")
assert wait(lambda: attempt("shop", "zone export hq.")[0] == 0, 90), "the new site did not fill"
began, denied, last = time.monotonic(), [], None
while time.monotonic() - began < 90:
    seen = look("shop", NAME)
    if repr(seen) != last:
        last = repr(seen)
        print(f"{time.monotonic() - began:5.1f} s: {seen}")
    if seen.kind == "NXDOMAIN":
        denied.append(time.monotonic())
    if seen.serials.get("hq.") == merged:
        break
    time.sleep(0.1)
assert denied or seen.values == ["192.0.2.7"], "the new site did not catch up"
verdict(
    not denied,
    f"the new site denied a name that never ceased to exist {len(denied)} times, for {denied[-1] - denied[0] if denied else 0:.0f} s",
)
