"""Input: Mars holds earth. and lab.earth. whole. Earth's folder is copied, earth. takes three updates that reach Mars, and
Earth goes back to the copy (vouched for). Earth's operator then merges lab.earth. into earth.: an update adds
www.lab.earth. to the parent, and `zone remove` ends the child. The name exists at every moment of both histories.
Fault: Mars drops its sound replica of lab.earth., and its forked earth. gives NXDOMAIN for www.lab.earth., not stale,
until an operator adopts. The alarm says that the zones "are served as they were".
Right: The name is answered or misses, as it does while the parent is merely behind, or after a restore.
Promises: B1, A8, F4 (a forked origin changes no replica until it is adopted), and docs/design/feeds.md, "Where a cut ends".
Cause: Seam.isAfter and Remnants.isBehind compare sequences, and do not ask whether the parent has forked. Its lost
branch has a sequence at or above the merge's, so it counts as having taken over the names, and no remnant is left.
With --control, Earth is only restarted. With --restore, it goes back by a restore, which also passes.
Run from the root of a checkout. Exits 1 while the fault is there."""
from recovery_rig import *
import shutil

RESTORE = "--restore" in sys.argv
zones = [write_zone(D, "earth."), write_zone(D, "lab.earth.", "www A 10.0.0.7")]
world = Lab(
    {
        "earth": island("earth.", zones, nodes=1),
        "mars": island("mars.", [write_zone(D, "mars.")], ["earth.", "lab.earth."], nodes=1),
    },
    [contact("earth", "mars", 0.1)],
)
data = world.node("earth")["data"]
assert wait(lambda: values(world.query("mars", "www.lab.earth."))), "Mars has no replica"
if RESTORE:
    world.order("earth", "backup", D / "backup")
world.stop("earth-1")
subprocess.run(["cp", "-a", data, D / "copy"], check=True)
world.start("earth-1")
lost = world.add("earth", "earth.", *(f"lost{n}.earth. 300 IN A 10.0.0.1" for n in range(3)))
assert wait(lambda: world.at("mars", "earth.") == lost), "the updates do not reach Mars"
if RESTORE:
    world.restore("earth", D / "backup")
    world.order("earth", "resume", "--all")
else:
    world.stop("earth-1")
    if not CONTROL:
        shutil.rmtree(data)
        os.rename(D / "copy", data)
        run("vouch", world.config("earth"))
    world.start("earth-1")
world.add("earth", "earth.", "www.lab.earth. 300 IN A 10.0.0.7")
world.order("earth", "zone", "remove", "lab.earth.")
assert values(world.query("earth", "www.lab.earth.")) == ["10.0.0.7"]
assert CONTROL or wait(
    lambda: {"forked-history", "new-epoch"} & set(world.alarms("mars")), 90
), "Mars notices nothing"

denials = 0
for _ in range(30):
    reply = world.query("mars", "www.lab.earth.")
    denials += reply.rcode() == dns.rcode.NXDOMAIN
    time.sleep(0.5)
print(
    "Mars:",
    dns.rcode.to_text(reply.rcode()),
    values(reply),
    stamps(reply),
    errors(reply),
    world.alarms("mars"),
)
verdict(
    not denials,
    f"Mars denied www.lab.earth., which never ceased to exist, in {denials} of 30 lookups",
)
