"""An island whose disks go back past its neighbour's key rotation never hears that neighbour again, and is never told that it went back.

Input: Mars's lone folder is copied. Earth gives `keys rotate`, which switches, and retires nothing. Both islands make an update. Mars goes back to the
copy, with `vouch`. Both update again, and the link stays up for ten days of mission time.
Fault: none of Earth's updates reaches Mars. Mars never raises `rolled-back`, so its operator does not restore it, and it goes on giving serials that
it has used. Earth raises no alarm at all. Mars has `unknown-key`, whose advice (`party add` of Earth's export) is refused with 409;
only `--replace-keys --local` helps (--remedy shows that), and `rolled-back` comes only then.
Right: as with no rotation, Mars raises `rolled-back` and gets Earth's updates unaided. A restored island and a wiped relay do learn the key.
Promises: B14, F1, O7 (a rotation needs no operator and loses no message); links.md and alarms.md on `rolled-back`.
Cause: Earth seals stream packets, also the acknowledgements that would show the rollback, with its new key alone, so Mars drops them unread. Gossip sends
the key's statement again only to a neighbour with a new life or a silent link. Mars begins no life, as it does not know that it went back, and a packet
under an unknown key only raises an alarm (KeyAlarms.underUnknownKey).
It showed in 8 of 9 runs, two of them through a relay. One run on overloaded cores healed, perhaps since the slow restart made the link count as silent.
--control leaves out the rotation. Found by the record `rich` with `rotate` and `rollback`. Run from a checkout's root with /usr/bin/python3."""
import sys
from rig import *
import lab as L

control = "--control" in sys.argv
L.PRODUCT = PRODUCT
islands = {
    "earth": L.island(
        "earth.", [L.write_zone(D, "earth.", "www A 192.0.2.80")], ["mars."], nodes=1
    ),
    "mars": L.island("mars.", [L.write_zone(D, "mars.")], ["earth."], nodes=1),
}

with L.lab_up(D, islands, [L.contact("earth", "mars", 0.2)]) as lab:
    node, data = {name: lab.nodes(name)[0] for name in islands}, D / "lab/mars-1/data"

    def admin(island, path, body=b""):
        status, reply = L.http(
            f"{node[island]['http']}/v1/admin/{path}",
            body,
            Authorization="Bearer " + lab.endpoints["token"],
        )
        assert status == 200, reply
        return reply

    def alarms(island):
        return sorted({a["kind"] for a in L.http(node[island]["http"] + "/v1/status")[1]["alarms"]})

    def update(island, label):
        message = lab.new_update(island + ".")
        message.add(label, 60, "A", "192.0.2.250")
        assert wait(lambda: lab.send(node[island], message) == 0)

    def arrives(island, name, seconds=40):
        return wait(lambda: L.values(lab.ask(node[island], name)), seconds)

    def restart(commands):
        lab.run("kill", "mars-1")
        must(commands)
        lab.run("start", "mars-1")
        assert arrives("mars", "ns.mars.")

    update("earth", "first")
    assert arrives("mars", "first.earth.") and arrives("earth", "ns.mars.")
    time.sleep(3)
    restart(f"cp -a {data} old")
    if not control:
        admin("earth", "keys/rotate")
        assert wait(lambda: admin("earth", "directory", None)["rotation"] == "switched", 60)
    update("earth", "second")
    update("mars", "lost")
    assert arrives("mars", "second.earth.") and arrives("earth", "lost.mars.")
    time.sleep(3)
    restart(f"rm -r {data}; mv old {data}; {II} vouch {data}/../node.toml")
    update("earth", "third")
    update("mars", "later")
    heard = arrives("mars", "third.earth.", 30)
    print("after 30 s:", heard, alarms("mars"), alarms("earth"))
    for days in (1, 3, 10):
        if not heard:
            lab.run("skip", "--to", days * 86400)
            heard = arrives("mars", "third.earth.", 12)
            print(f"after {days} days:", heard, alarms("mars"), alarms("earth"))
    told = wait(lambda: "rolled-back" in alarms("mars"), 5)
    figure = f"Earth's update {'came' if heard else 'never came'}; alarms at Mars {alarms('mars')}, at Earth {alarms('earth')}"
    if "--remedy" in sys.argv:
        print(
            sh(
                f"{II} party export earth --dir lab --island earth > p.toml; {II} party add p.toml --dir lab --island mars; {II} party add p.toml --replace-keys --local --dir lab --island mars"
            )
        )
        print(
            "after the remedy:",
            arrives("mars", "third.earth.", 20),
            alarms("mars"),
            alarms("earth"),
        )
verdict(heard and told, figure)
