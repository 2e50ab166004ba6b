"""Input: The zone luna.earth. moves from Earth to Luna with no gap: the authority gives Luna the suffix, Luna adds the
zone, and then Earth removes its own. Earth replicates luna., so it follows Luna's list of zones.
Fault: Earth passed over Luna's listing while it had a zone of that name, and does not look at it again. It refuses
every name of the zone as "in no island's zone" from then on, through updates, heartbeats, a restart and `subscribe`.
Right: Earth answers from Luna's zone within 30 s of the removal.
Run from the root of a checkout. Exits 1 while the fault is there."""
import sys

from lab import *

with scratch() as f:
    islands = {
        "earth": island(
            "earth.", [write_zone(f, "earth."), write_zone(f, "luna.earth.")], ["luna."], nodes=1
        ),
        "luna": island("luna.", [write_zone(f, "luna.")], nodes=1),
    }
    with lab_up(f, islands, [contact("earth", "luna", 0.05)]) as lab:
        earth, luna = (lab.nodes(name)[0] for name in islands)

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
        call(earth, "/v1/admin/zones/remove?zone=luna.earth.", b"")
        lab.post_edits(
            "luna", b'{"zone": "luna.earth.", "add": ["new.luna.earth. 300 IN A 10.0.0.1"]}\n'
        )
        lab.run("skip", "--to", DAY)
        lab.kill(earth)
        lab.run("start", "earth-1")
        wait_for(lambda: lab.serial(earth, "earth."), 30, "Earth is back")
        call(earth, "/v1/admin/subscribe?patterns=luna.earth.", b"")
        end = time.monotonic() + 30
        while (got := call(earth, "/v1/lookup?name=new.luna.earth"))[
            0
        ] != 200 and time.monotonic() < end:
            time.sleep(0.5)
        print("a day after the move, Earth gives", *got)
        sys.exit(0 if got[0] == 200 else 1)
