"""Input: An island of one gateway answers outside names through its resolver. One program reads its inbox as docs/reference/http.md says: it keeps its
place, sends back the `epoch` of its last reply, and obeys a 409. The gateway's disk is snapshotted. The program gets 10 more answers. The machine is
put back to the snapshot, and starts with no order. No other island is in reach. The program's next 15 tickets are answered before it reads again.
Fault: Its call gets 200 and the last 5. It never gets the first 10 of the new answers, and nothing tells it so.
Right: It gets every answer to a ticket that was issued after the rollback, or its call is refused.
Promises: B17, T3, T24.
Cause: An inbox's `epoch` changes only at a restore, or when a neighbour shows a rollback (InboxNumbers.wentBack). So numbers are used again in one epoch.
With --control, the gateway only restarts. Run as root, with loop devices, from the root of a checkout. Exits 1 while the fault is there."""
from fleet_rig import *
from clients_rig import Resolver, RESOLVER

resolver = Resolver(ttl=300)
must(
    "mkdir disk; truncate -s 700M disk.img; mkfs.ext4 -q -m 0 disk.img; mount -o loop disk.img disk"
)
together([init_command("earth", 1, {"earth.": ""}, [], "--suffix earth.,example.")])
must(
    r"""sed -i -E 's|^data = .*|data = "../disk/data"|' earth/earth-1.toml; cp earth/party.toml earth/federation.toml"""
)
run("earth")
assert os.listdir("disk/data"), "the data folder is elsewhere"
do("earth", f"resolver add example. {RESOLVER}")
place = {"after": 0}


def call(path):
    return get("earth", path)


def miss(prefix, count):
    names = [f"{prefix}{n}.example." for n in range(count)]
    resolver.records.update({name: {"A": "192.0.2.1"} for name in names})
    tickets = {call(f"/v1/lookup?name={name}")["ticket"] for name in names}
    assert wait(
        lambda: all(call(f"/v1/tickets/{each}")["status"] == "ok" for each in tickets), 60
    ), "no answers"
    return tickets


def read():
    """The tickets past the reader's place, or None if it is refused and not told where to go on."""
    got = set()
    for _ in range(20):
        reply = call("/v1/inbox?" + "&".join(f"{key}={value}" for key, value in place.items()))
        if "error" in reply and "after" not in reply:
            return None
        place["epoch"] = reply["epoch"]
        if "error" not in reply and not reply["answers"]:
            return got
        got |= {each["ticket"] for each in reply.get("answers", [])}
        place["after"] = reply["after"] if "error" in reply else reply["answers"][-1]["seq"]
    assert False, "the reader is sent back for ever"


def restart(meanwhile):
    stop("earth")
    must(f"umount disk; {meanwhile}; mount -o loop disk.img disk")
    run("earth")


assert miss("first", 3) == read()
restart("cp --sparse=always disk.img snapshot.img")
assert miss("lost", 10) == read()
restart("true" if CONTROL else "mv snapshot.img disk.img")
tickets = miss("new", 15)
got = read()
missed = 0 if got is None else len(tickets - got)
verdict(
    not missed,
    f"of the 15 answers since the last start, the reader missed {missed} with no error; alarms: {alarms('earth')}",
)
