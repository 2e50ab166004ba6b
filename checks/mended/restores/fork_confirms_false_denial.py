"""Input: Mars holds earth. whole. Earth's folder is copied, it takes three updates that reach Mars, and it goes back to the
copy (vouched for). Earth then saves new.earth. A host at Mars asks for that name with `confirm=true`. The link works.
Fault: Earth replies that the name exists, and Mars answers the ticket `nxdomain`, not stale, from its forked replica.
So a denial is "confirmed" for a name that its origin had saved before the lookup, and the ticket is spent.
Right: The ticket gives the address, or waits for `adopt`, as it does at a partial replica or after a restore.
Promises: T7 (with confirm=true a ticket waits for the serial of the origin's reply), B6, B1.
Cause: EarlyReplies.isReached compares only epoch and sequence. The forked replica's sequence is at or above the reply's,
so it counts as having reached that version. ReplyReader.seal asks Recovery.refuses about forks only for partial zones.
With --control, Earth is only restarted. With --restore, it goes back by a restore, which also passes.
Run from the root of a checkout. Exits 1 while the fault is there."""
from recovery_rig import *
import shutil

RESTORE = "--restore" in sys.argv
world = Lab(
    {
        "earth": island("earth.", [write_zone(D, "earth.")], nodes=1),
        "mars": island("mars.", [write_zone(D, "mars.")], ["earth."], nodes=1),
    },
    [contact("earth", "mars", 0.1)],
)
data = world.node("earth")["data"]
assert wait(lambda: world.at("mars", "earth.") == 1), "Mars has no replica"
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
world.add("earth", "earth.", "new.earth. 300 IN A 10.0.0.2")
assert CONTROL or wait(
    lambda: {"forked-history", "new-epoch"} & set(world.alarms("mars")), 90
), "Mars notices nothing"
print(
    "Earth answers",
    values(world.query("earth", "new.earth.")),
    "and Mars has the alarms",
    world.alarms("mars"),
)

code, reply = world.get("mars", "/v1/lookup?name=new.earth.&confirm=true")
print("the lookup gives", code, reply)
if code == 202:
    path = "/v1/tickets/" + reply["ticket"]
    if not wait(lambda: world.get("mars", path)[0] == 200, 20):
        print("the ticket waits, so the operator adopts")
        world.order("mars", "adopt", "earth", "--accept-loss")
        world.add("earth", "earth.", *(f"later{n}.earth. 300 IN A 10.0.0.3" for n in range(4)))
        assert wait(lambda: world.get("mars", path)[0] == 200), "the ticket is never answered"
    code, reply = world.get("mars", path)
    print("the ticket gives", code, reply)
verdict(reply["status"] == "ok", f"a name that Earth had saved is confirmed as {reply['status']}")
