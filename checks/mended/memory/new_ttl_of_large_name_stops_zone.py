"""Input: A site of 256 MiB holds a zone in which one name has 2.8 MB of records, well within its room of 4.4 MiB. The origin edits $TTL and runs `zone load`.
The name does not grow. An ordinary update follows.
Fault: The site rejects the transaction and stops the zone for good, so no later change arrives. 0.5.0 applies it, and lives.
Right: The zone reaches serial 3.
Promises: L6, F3, B14.
Cause: 962d3511. ScriptReader.additions and NameRoom.require add the new records to all that the name owned, though the same transaction deletes that.
So a name that is taken at 4.4 MiB can be replaced only up to half of that.
--control has 2 MB.
Run from the root of a checkout. Exits 1 while the fault is there."""
from stress_rig import *

chance = random.Random(1)
records = "".join(
    "keys TXT "
    + " ".join(base64.b64encode(chance.randbytes(186)).decode() for _ in range(40))
    + "\n"
    for _ in range(200 if CONTROL else 280)
)
zones = {"earth.": records, "shop.earth.": ""}
earth, small = pair(256, zones)
# A lookup would fetch the SOA by itself, ahead of the copy.
assert wait(lambda: len(re.findall(r"earth\. +1 ", order("status", "mars", MARS))) == 2, 120)
pathlib.Path("earth.zone").write_text(
    HEAD.format("earth.", 2).replace("$TTL 300", "$TTL 600") + records
)
said = order("zone load earth.zone")
if serial(EARTH, "earth.") != 2:
    verdict(False, said)
for zone in zones:
    assert update(earth, zone, [f"later.{zone} 300 IN A 10.0.0.1"])[0] == 200
wait(lambda: serial(small.ip, "earth.") == 3 or "zone-stopped" in log(small), 150)
wait(lambda: serial(small.ip, "shop.earth.") == 2, 20)
verdict(
    serial(small.ip, "earth.") == 3,
    f"earth. is at serial {serial(small.ip, 'earth.')} of 3, and shop.earth. at {serial(small.ip, 'shop.earth.')} of 2; a peak of {peak(small)} MiB; {last_words(small)}",
)
