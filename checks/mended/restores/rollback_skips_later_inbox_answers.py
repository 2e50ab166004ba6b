"""Input: Mars, of one gateway, holds earth. name by name. One program reads its inbox, keeps its place and sends `epoch`.
Mars's folder is copied, and the program gets five more answers. Mars goes back to the copy (vouched for). The program
then gets three NEW tickets, which are answered, and Mars raises `rolled-back`. The operator does what the alarm says: a
backup, a restore from it, and `resume`. The runbook says that this loses "nothing more".
Fault: The program never gets the three new answers. Before the restore its calls get 200 and an empty list, though
its `after` is past the inbox's end. After the restore the 409 sends it to a place behind them.
Right: Each ticket that was issued after the rollback reaches its requester once, as after a plain restore.
Promises: B17 and T3 (answered exactly once per requester), R5 and T24 (one 409, "and then gets every answer").
Cause: After a rollback new answers take the lost ones' seqs, in the same epoch. InboxNumbers.start refuses an `after`
past the end only if `restore != 0`, and `rolled-back` marks no inbox. The restore then takes all seqs up to its
backup's end for ones that the reader has had.
With --control, Mars goes back to the same moment by a restore of a backup, and not by a copy of its folder.
Run from the root of a checkout. Exits 1 while the fault is there."""
from recovery_rig import *
import shutil

world = Lab(
    {
        "earth": island("earth.", [write_zone(D, "earth.", "* A 10.0.0.1")], nodes=1),
        "mars": island("mars.", [write_zone(D, "mars.")], nodes=1),
    },
    [contact("earth", "mars", 0.1)],
)
data, place, got = world.node("mars")["data"], {"after": 0}, []


def get(path):
    return world.get("mars", path, Requester="program")


def miss(*labels):
    for label in labels:
        code, reply = get(f"/v1/lookup?name={label}.earth.")
        assert code == 202, (code, reply)
        assert wait(
            lambda: get("/v1/tickets/" + reply["ticket"])[0] == 200, 90
        ), f"{label} is not answered"


def read(when):
    for _ in range(20):
        query = "&".join(f"{key}={value}" for key, value in place.items())
        code, reply = get("/v1/inbox?" + query)
        names = [each["name"] for each in reply["answers"]] if code == 200 else reply.strip()
        print(f"{when}: {query} gives {code} {names}")
        if code == 409:
            place.update({key: json.loads(reply)[key] for key in ("after", "epoch")})
        elif code == 200 and names:
            got.extend(names)
            place.update(after=reply["answers"][-1]["seq"], epoch=reply["epoch"])
        elif code == 200:
            return
    assert False, "the inbox cannot be read"


def restore(backup):
    world.restore("mars", backup)
    world.order("mars", "resume", "--all")


miss("first")
read("at the start")
if CONTROL:
    world.order("mars", "backup", D / "early")
else:
    world.stop("mars-1")
    subprocess.run(["cp", "-a", data, D / "copy"], check=True)
    world.start("mars-1")
miss(*(f"lost{n}" for n in range(5)))
read("before going back")
if CONTROL:
    restore(D / "early")
else:
    world.stop("mars-1")
    shutil.rmtree(data)
    os.rename(D / "copy", data)
    run("vouch", world.config("mars"))
    world.start("mars-1")
miss("new1", "new2", "new3")
assert CONTROL or wait(lambda: "rolled-back" in world.alarms("mars")), "the rollback is not noticed"
read("after going back")
world.order("mars", "backup", D / "backup")
restore(D / "backup")
miss("last")
read("after the last restore")
assert "last.earth." in got, got
lacking = [name for name in ("new1.earth.", "new2.earth.", "new3.earth.") if name not in got]
verdict(
    not lacking,
    f"answers to tickets issued after Mars went back that the reader never got: {lacking}",
)
