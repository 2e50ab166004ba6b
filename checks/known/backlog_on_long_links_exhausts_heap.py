"""Input: A lone gateway on a machine of 256 MiB has a zone of 5,000 names, which three islands hold whole. Each has a clean link of 20 Mbit/s with a minute of
light time. The gateway takes 1,500 ordinary transactions of 100 records each, about 30 MB in all. The zone does not grow.
Fault: It ends with OutOfMemoryError while it sends them.
Right: It goes on answering. It may send more slowly, or with less spare repair.
Promises: L20, N13, B15; docs/design/links.md#limits says that past its memory for coding "fewer packets are coded".
Cause: By reading, and borne out by the control. Each neighbour's Span keeps every unconfirmed packet on the heap for spare repair, up to 45 MB. Link.MAX_SPANNED bounds their sum at a fixed 180 MB,
which is twice this gateway's whole heap, and the 13 MB of each Encoder come on top.
--control has a light time of 50 ms, so that no spare repair is kept.
Run from the root of a checkout. Exits 1 while the fault is there."""

import lab as labs
from stress_rig import *

OTHERS, TRANSACTIONS = ("mars", "luna", "ceres"), 1500
chance, held = random.Random(1), {}


def transaction(number):
    group = number % 50
    records = [
        f'k{group}-{i}.earth. 300 IN TXT "{base64.b64encode(chance.randbytes(180)).decode()}"'
        for i in range(100)
    ]
    line = json.dumps({"zone": "earth.", "delete": held.get(group, []), "add": records})
    held[group] = records
    return line.encode() + b"\n"


islands = {
    name: labs.island(
        name + ".", [labs.write_zone(D, name + ".")], ["earth."] * (name != "earth"), nodes=1
    )
    for name in ("earth", *OTHERS)
}
links = [
    labs.contact("earth", name, 0.05 if CONTROL else 60, bits_per_s=20_000_000) for name in OTHERS
]
os.environ["INTERISLAND_JAVA_OPTIONS"] = "-XX:MaxRAM=2g"
with labs.lab_up(D, islands, links) as lab:
    lab.kill(lab.nodes("earth")[0])
    os.environ["INTERISLAND_JAVA_OPTIONS"] = "-XX:MaxRAM=256m"
    lab.run("start", "earth-1")
    earth = lab.nodes("earth")[0]
    assert wait(lambda: lab.serial(earth, "earth.") == 1)

    def died():
        return "OutOfMemoryError" in (lab.folder / "earth-1/node.log").read_text()

    saved = 0
    while saved < TRANSACTIONS and not died():
        code = None
        with labs.suppress(OSError, http.client.HTTPException):
            code, reply = labs.http(
                earth["http"] + "/v1/updates",
                b"".join(map(transaction, range(saved, saved + 50))),
                Authorization="Bearer " + lab.endpoints["token"],
            )
        if code != 200:
            break
        saved += 50
    wait(died, 25)
    answers = wait(lambda: labs.values(lab.ask(earth, "ns.earth.")), 5)
    assert saved == TRANSACTIONS or not answers, f"an update was refused: {reply}"
    sent = lab.link("earth", "mars")["bytes"] / 1e6
    verdict(
        answers,
        f"after {saved} transactions and {sent:.0f} MB on each link the gateway "
        + ("answers" if answers else "ran out of heap" if died() else "is silent"),
    )
