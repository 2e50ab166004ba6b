"""Input: Mars, of one gateway, holds earth. name by name. Its folder is copied, and it goes back to that copy twice (vouched for).
Each time it gets more new answers than it lost before its inbox's reader calls again. The reader sends no `epoch`.
Fault: After the first return the reader never gets some answers. After the second, no ticket is answered.
Right: Every ticket is answered, and the reader gets each after a 409.
Promises: B17, T3.
Cause: `rolled-back` marked no inbox. The second copy lacks the epoch that Mars announced after the first.
With --control, Mars only restarts. Run from the root of a checkout. Exits 1 while the fault is there."""
from recovery_rig import *
import shutil

world = Lab(
    {
        "earth": island("earth.", [write_zone(D, "earth.", "* A 10.0.0.1")], nodes=1),
        "mars": island("mars.", [write_zone(D, "mars.")], nodes=1),
    },
    [contact("earth", "mars", 0.1)],
)
data, after, unread = world.node("mars")["data"], 0, set()


def get(path):
    return world.get("mars", path, Requester="program")


def miss_and_read(prefix, count):
    global after
    for name in (f"{prefix}{n}.earth." for n in range(count)):
        code, reply = get(f"/v1/lookup?name={name}")
        assert code == 202, (code, reply)
        if not wait(lambda: get("/v1/tickets/" + reply["ticket"])[0] == 200, 90):
            verdict(False, f"{name} is not answered")
        unread.add(name)
    for _ in range(5):
        code, reply = get(f"/v1/inbox?after={after}")
        if code == 409:
            after = json.loads(reply)["after"]
        elif reply["answers"]:
            unread.difference_update(each["name"] for each in reply["answers"])
            after = reply["answers"][-1]["seq"]


def go_back():
    world.stop("mars-1")
    if not CONTROL:
        shutil.rmtree(data)
        subprocess.run(["cp", "-a", D / "copy", data], check=True)
        run("vouch", world.config("mars"))
    world.start("mars-1")


miss_and_read("first", 1)
world.stop("mars-1")
subprocess.run(["cp", "-a", data, D / "copy"], check=True)
world.start("mars-1")
miss_and_read("lost", 2)
go_back()
miss_and_read("second", 3)
go_back()
miss_and_read("third", 4)
verdict(not unread, f"answers that the reader never got: {sorted(unread)}")
