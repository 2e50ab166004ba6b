"""Input: The authority gives Luna the suffix luna.earth., and Luna adds that zone. Earth still has its own zone of that
name, and a client goes on updating it there every 2 s. Tharsis replicates earth. and all below it, on a 0.2 s link.
Fault: Earth acknowledges those updates, which no other island will show, and raises no alarm. It also sends them, so
Tharsis rejects each segment and gives up the session: the unrelated zone earth. stands still, again and again.
Right: Earth refuses the updates or raises an alarm, and Tharsis's earth. is never over 10 s behind.
Run from the root of a checkout. Exits 1 while the fault is there."""
import sys

from lab import *


def add(zone, i):
    return json.dumps({"zone": zone, "add": [f"h{i}.{zone} 300 IN A 10.0.0.1"]}).encode() + b"\n"


with scratch() as f:
    islands = {
        "earth": island("earth.", [write_zone(f, "earth."), write_zone(f, "luna.earth.")], nodes=1),
        "tharsis": island("tharsis.", [], ["earth.", "*.earth."], nodes=1),
        "luna": island("luna.", [], nodes=1),
    }
    with lab_up(
        f, islands, [contact("earth", "tharsis", 0.2), contact("earth", "luna", 0.05)]
    ) as lab:
        earth, tharsis, luna = (lab.nodes(name)[0] for name in islands)

        def call(node, path, body=None):
            return http(node["http"] + path, body, Authorization="Bearer " + lab.endpoints["token"])

        federation = call(earth, "/v1/admin/federation")[1]
        party = next(each for each in federation["parties"] if each["name"] == "luna")
        party["suffixes"].append("luna.earth.")
        code, reply = call(
            earth, "/v1/admin/parties/add", json.dumps(federation | {"parties": [party]}).encode()
        )
        if code == 409:
            print("the move is refused while Earth has the zone:", reply)
            sys.exit(0)
        zone = Path(write_zone(f, "luna.earth.", serial=1000)).read_bytes()
        wait_for(
            lambda: call(luna, "/v1/admin/zones/add?zone=luna.earth.&force=true", zone)[0] == 200,
            20,
            "Luna takes the zone",
        )
        time.sleep(3)
        taken, made, worst = 0, {}, 0
        for i in range(20):
            taken += call(earth, "/v1/updates", add("luna.earth.", i))[0] == 200
            made[
                call(earth, "/v1/updates", add("earth.", i))[1]["serials"]["earth."]
            ] = time.monotonic()
            time.sleep(2)
            worst = max(
                worst, time.monotonic() - made.get(lab.serial(tharsis, "earth.") + 1, float("inf"))
            )
        alarms = {
            node["island"]: [each["kind"] for each in call(node, "/v1/status")[1]["alarms"]]
            for node in (earth, tharsis)
        }
        print("alarms:", alarms)
        print(
            f"Earth acknowledged {taken} updates of a zone that is now Luna's; Tharsis's earth. was up to {worst:.0f} s behind"
        )
        sys.exit(1 if worst > 10 or (taken and not alarms["earth"]) else 0)
