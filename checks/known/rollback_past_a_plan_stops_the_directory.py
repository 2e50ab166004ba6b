"""An island whose disks go back past a new plan never takes that plan, or any later statement.

Input: Mars's lone folder is copied. Earth, the authority, replaces the plan, and Mars takes it. Mars goes back to the copy, with `vouch`. Nobody
has made an update since the copy. Earth replaces the plan again and rotates its key, and the link stays up for ten days of mission time.
Fault: Mars keeps the founding plan, and Earth's rotation waits for Mars for good. With --noticed both islands make an update before the rollback, so
that Mars raises `rolled-back`; it is deaf to the directory all the same.
Right: Mars gets the plan and the key unaided, as it now does when what it forgot was a key in use.
Promises: O7 (a rotation survives any outage); "The other parties learn of it as contacts allow" (`plan replace`).
Cause: only a packet that does not open begins a new life (MissingKeys). Earth sends its log from `confirmed`, which never falls (Gossip.receive takes
the maximum), and Mars neither reads nor acknowledges a batch that starts beyond its `read` (Gossip.read). A rollback that is found begins no life either.
--control leaves out the first new plan. Run from a checkout's root with /usr/bin/python3."""

from rig import *
import lab as L

control, noticed = "--control" in sys.argv, "--noticed" in sys.argv
L.PRODUCT = PRODUCT
islands = {
    "earth": L.island("earth.", [L.write_zone(D, "earth.")], ["mars."], nodes=1),
    "mars": L.island("mars.", [L.write_zone(D, "mars.")], ["earth."], nodes=1),
}
with L.lab_up(D, islands, [L.contact("earth", "mars", 0.2)]) as lab:
    node, data = {name: lab.nodes(name)[0] for name in islands}, D / "lab/mars-1/data"

    def get(island, path):
        return L.http(
            f"{node[island]['http']}/v1/{path}", Authorization="Bearer " + lab.endpoints["token"]
        )[1]

    def alarms(island):
        return sorted({a["kind"] for a in get(island, "status")["alarms"]})

    def same_plan():
        return len({get(name, "admin/directory")["plan_version"] for name in islands}) == 1

    def rotation():
        return get("earth", "admin/directory")["rotation"]

    def at_earth(words):
        must(f"{II} {words} --dir lab --island earth")

    def exchange(label):
        for name in islands:
            message = lab.new_update(name + ".")
            message.add(label, 60, "A", "192.0.2.250")
            assert wait(lambda: lab.send(node[name], message) == 0)
        for name, other in (("earth", "mars"), ("mars", "earth")):
            assert wait(lambda: L.values(lab.ask(node[other], f"{label}.{name}.")))

    def restart(commands):
        time.sleep(3)
        lab.run("kill", "mars-1")
        must(commands)
        lab.run("start", "mars-1")
        assert wait(lambda: L.values(lab.ask(node["mars"], "ns.mars.")))

    exchange("first")
    at_earth("party export > plan.toml")
    restart(f"cp -a {data} old")
    if not control:
        at_earth("plan replace plan.toml")
        assert wait(same_plan)
    if noticed:
        exchange("lost")
    restart(f"rm -r {data}; mv old {data}; {II} vouch {data}/../node.toml")
    at_earth("plan replace plan.toml")
    at_earth("keys rotate")

    def right():
        return same_plan() and rotation() == "switched"

    wait(right, 20)
    for days in (1, 3, 10):
        if not right():
            print(f"before day {days}: alarms at Mars {alarms('mars')}, at Earth {alarms('earth')}")
            lab.run("skip", "--to", days * 86400)
            wait(right, 10)
    good = right()
    figure = f"same plan: {same_plan()}; Earth's rotation is {rotation()}; alarms at Mars {alarms('mars')}, at Earth {alarms('earth')}"
verdict(good, figure)
