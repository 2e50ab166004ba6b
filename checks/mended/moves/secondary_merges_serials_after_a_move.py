"""After a plain move, a subscriber's IXFR from the serial that was handed over gives the whole zone, so a secondary that was current skips serials.

Input: Mars holds depot.earth. whole, and is current at serial 3. The zone moves from Earth to Luna by the guide's steps, unchanged. Luna makes three
updates, and Mars applies them. A secondary at Mars, which has serial 3, asks for IXFR. No fault strikes.
Fault: it gets the whole zone at serial 6. IXFR from serial 2 still gives every step, also those after the move, so the history is there.
Right: the steps 3>4>5>6.
Promises: F1 and P4 ("its IXFR history equals the origin's"); feeds.md, "Its subscribers skip no serial", step 4 ("its history goes on, for `history` and
IXFR too"); transfers.md ("IXFR from a serial in the history: every serial since"). X21 does not apply: serial 3 never stood for other records.
Cause: SerialGuard.noteReuse marks the new origin's first serial as reused whenever it equals the last one shown, without comparing the digests.
--control makes the same updates with no move. Run from a checkout's root with /usr/bin/python3."""
import json
import sys

from rig import *
import lab as L

control, Z = "--control" in sys.argv, "depot.earth."
L.PRODUCT = PRODUCT
islands = {
    "earth": L.island(
        "earth.",
        [
            L.write_zone(D, "earth."),
            L.write_zone(D, Z, *(f"h{n} A 192.0.2.{n}" for n in range(200))),
        ],
        nodes=1,
    ),
    "luna": L.island("luna.", [L.write_zone(D, "luna.")], nodes=1),
    "mars": L.island("mars.", [L.write_zone(D, "mars.")], [Z], nodes=1),
}

with L.lab_up(
    D,
    islands,
    [L.contact(*pair, 0.1) for pair in (("earth", "mars"), ("earth", "luna"), ("luna", "mars"))],
) as lab:
    node = {name: lab.nodes(name)[0] for name in islands}

    def admin(island, path, body=None):
        request = L.urllib.request.Request(
            f"{node[island]['http']}/v1/admin/{path}",
            body,
            {"Authorization": "Bearer " + lab.endpoints["token"]},
        )
        return (
            L.urllib.request.build_opener(L.urllib.request.ProxyHandler({}))
            .open(request, timeout=20)
            .read()
        )

    def status(island):
        return L.http(node[island]["http"] + "/v1/status")[1]

    def whole_at(serial):
        return wait(
            lambda: any(
                (z["zone"], z["whole"], z["serial"]) == (Z, True, serial)
                for z in status("mars")["zones"]
            ),
            90,
        )

    def update(island, *serials):
        for serial in serials:
            message = lab.new_update(Z)
            message.add(f"n{serial}", 60, "A", "192.0.2.250")
            assert lab.send(node[island], message) == 0
        assert whole_at(serials[-1]), "Mars did not catch up"

    def soas(since):
        replies = dns.query.xfr(
            "127.0.0.1",
            Z,
            "IXFR",
            serial=since,
            port=L.port(node["mars"]),
            keyring={lab.key.name: lab.key},
            keyname=lab.key.name,
            keyalgorithm=lab.key.algorithm,
            lifetime=20,
        )
        return [
            record.serial
            for reply in replies
            for rrset in reply.answer
            if rrset.rdtype == 6
            for record in rrset
        ]

    assert whole_at(1)
    update("earth", 2, 3)
    if not control:
        parties = json.loads(admin("earth", "federation"))["parties"]
        for party in parties:
            party["suffixes"] += [Z] * (party["name"] == "luna")
        admin("earth", "parties/add", json.dumps({"parties": parties, "contacts": []}).encode())
        for island, alarm in (("earth", "zone-moved"), ("luna", "zone-awaited")):
            assert wait(lambda: alarm in [a["kind"] for a in status(island)["alarms"]]), alarm
        admin("luna", f"zones/add?zone={Z}", admin("earth", f"zones/export?zone={Z}"))
        assert wait(
            lambda: any(
                (z["zone"], z["origin"], z["whole"]) == (Z, "luna", True)
                for z in status("mars")["zones"]
            ),
            90,
        ) and whole_at(3)
    update("earth" if control else "luna", 4, 5, 6)
    current, behind = soas(3), soas(2)
verdict(
    current == [6, 3, 4, 4, 5, 5, 6, 6],
    f"the SOAs of Mars's IXFR from 3 are {current}, and from 2 {behind}",
)
