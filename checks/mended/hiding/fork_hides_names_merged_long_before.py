"""Input: Mars holds earth. whole. Earth merges lab.earth. into earth., and Mars answers www.lab.earth. from the parent. Only then is Earth's
folder copied. Earth takes three updates elsewhere in the zone, and goes back to the copy (vouched for).
Fault: Once Mars notices the fork, www.lab.earth. misses until an operator adopts, though both histories and Mars's replica have it.
Right: The forked zone is served as it was, as the alarm says.
Promises: F4 (a forked origin changes no replica until it is adopted).
Cause: Since 6c3ef7b1, Remnants.seamsAhead counts every seam of the epoch as ahead of a forked replica. The journal gives this as a cost.
With --control, Earth is only restarted.
Run from the root of a checkout. Exits 1 while the fault is there."""
from recovery_rig import *
import shutil

world = Lab(
    {
        "earth": island(
            "earth.",
            [
                write_zone(D, "earth."),
                write_zone(D, "other.earth."),
                write_zone(D, "lab.earth.", "www A 10.0.0.7"),
            ],
            nodes=1,
        ),
        "mars": island(
            "mars.", [write_zone(D, "mars.")], ["earth.", "lab.earth.", "other.earth."], nodes=1
        ),
    },
    [contact("earth", "mars", 0.1)],
)
data = world.node("earth")["data"]


def ask():
    return world.query("mars", "www.lab.earth.")


assert wait(lambda: values(ask()))
world.add("earth", "other.earth.", "www.other.earth. 300 IN A 10.0.0.7")
world.add("earth", "earth.", "www.lab.earth. 300 IN A 10.0.0.7")
world.order("earth", "zone", "remove", "lab.earth.")
assert wait(
    lambda: values(ask()) and "earth." in stamps(ask()), 70
), "the merge does not reach Mars"
world.stop("earth-1")
subprocess.run(["cp", "-a", data, D / "copy"], check=True)
world.start("earth-1")
lost = world.add("earth", "earth.", *(f"lost{n}.earth. 300 IN A 10.0.0.1" for n in range(3)))
assert wait(lambda: world.at("mars", "earth.") == lost) and values(ask())
world.stop("earth-1")
if not CONTROL:
    shutil.rmtree(data)
    os.rename(D / "copy", data)
    run("vouch", world.config("earth"))
world.start("earth-1")
world.add("earth", "earth.", "new.earth. 300 IN A 10.0.0.2")
assert CONTROL or wait(lambda: "forked-history" in world.alarms("mars"), 90), "Mars notices nothing"
ticket = world.get("mars", "/v1/lookup?name=absent.other.earth.&confirm=true")[1]["ticket"]
misses = sum(time.sleep(0.5) or not values(ask()) for _ in range(20))
print("a confirmation in a zone that did not fork:", world.get("mars", "/v1/tickets/" + ticket))
print(
    errors(ask()),
    values(world.query("mars", "lost0.earth.")),
    world.get("mars", "/v1/status")[1]["alarms"],
)
verdict(not misses, f"www.lab.earth., merged before the fork, missed in {misses} of 20 lookups")
