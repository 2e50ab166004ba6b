"""Input: A shore follows 80 zones from BIND, each with a REFRESH of ten minutes. A ship, whose link has `max_bytes_per_day = 100000`,
has fetched one name of each, and holds shore. whole. Nothing changes and nobody asks for two hours, at 100 times the speed.
Then a host on the ship misses a name, and the shore saves an update.
Fault: each check of the primary sends the ship a new seal for each zone, as a reply. Those take the whole cap, with the quarter
that is kept for misses. The update does not come, and the miss is answered only if the last few bytes are enough.
Right: the idle link costs little, and both cross within minutes.
Cause: ReplyWriter.noteChangedInfo makes a seal due whenever a zone's time of confirmation has moved. It runs inside a heartbeat,
after ReplyPace.next has found nothing due, and so has not asked LinkShare.isHeldByCap.
With --control, the zones' REFRESH is a day.
Run from the root of a checkout. Exits 1 while the fault is there."""
from recovery_rig import *

rig.tools("named")
BIND, CATALOG, ZONES, SPEED = (
    "127.0.2.1",
    "catalog.invalid.",
    [f"z{i}.shore." for i in range(80)],
    100,
)
(D / "catalog.zone").write_text(
    f'$ORIGIN {CATALOG}\n$TTL 0\n@ SOA invalid. invalid. 1 86400 600 2419200 0\n@ NS invalid.\nversion TXT "2"\n'
    + "".join(f"m{i}.zones PTR {zone}\n" for i, zone in enumerate(ZONES))
)
for zone in ZONES:
    (D / f"{zone}zone").write_text(
        rig.HEAD.format(zone, 1).replace(" 3600 ", f" {86400 if CONTROL else 600} ")
        + "www A 192.0.2.1\nmail A 192.0.2.2\n"
    )
rig.named(
    BIND,
    "".join(
        f'zone "{zone}" {{ type primary; file "{file}"; allow-transfer {{ any; }}; notify no; }};\n'
        for zone, file in [(CATALOG, "catalog.zone"), *((zone, zone + "zone") for zone in ZONES)]
    ),
)
lab = Lab(
    {
        "shore": island("shore.", [write_zone(D, "shore.")], nodes=1),
        "ship": island("ship.", [write_zone(D, "ship.")], ["shore."], nodes=1),
    },
    [contact("shore", "ship", 0.3, bits_per_s=512_000, max_bytes_per_day=100_000)],
)


def seen(at, name):
    return values(lab.query(at, name))


def sent():
    return lab.link("shore", "ship")["bytes"]


assert wait(lambda: rig.serial(BIND, CATALOG) == 1, 20), "BIND does not serve the catalog"
lab.order("shore", "primary", "add", CATALOG, BIND, "--catalog")
assert wait(
    lambda: all(seen("shore", "www." + zone) for zone in ZONES)
), "the zones are not followed"
time.sleep(3)
assert wait(
    lambda: all([seen("ship", "www." + zone) for zone in ZONES])
), "the names are not fetched"
time.sleep(3)
before = sent()
assert before < 60_000, f"the set-up alone took {before} bytes"

lab.do("speed", SPEED)
wait(lambda: sent() > 92_000, 7200 / SPEED)
time.sleep(3)
idle = sent() - before
lab.add("shore", "shore.", "new.shore. 300 IN A 192.0.2.9")


def crossed():
    return [bool(seen("ship", name)) for name in ("mail.z1.shore.", "new.shore.")]


wait(lambda: all(crossed()), 1800 / SPEED)
verdict(
    all(crossed()),
    f"the set-up took {before} bytes, and at most two idle hours {idle}. Within half an hour the miss is answered: {crossed()[0]};"
    f" the update has come: {crossed()[1]}. The shore's alarms: {lab.alarms('shore')}",
)
