"""Input: A gateway of 4 GiB sends a backlog of 14 MB (700 ordinary transactions) to a site of 256 MiB. The link has 10 Mbit/s, 20 s of light time and 1% loss.
The backlog leaves in less than a round trip, so it is not deep.
Fault: The site applies about half, and then stands still for a whole round trip, while more than enough spare repair arrives. 0.5.0 applies all of it at once, and lives.
Right: The site never stands still for half a round trip.
Promises: F8; docs/design/links.md says that spare repair makes good a backlog's loss, and that it pauses for repair after 16,000 packets.
Cause: 4c03fa38. The sender codes over all that is unconfirmed, up to 32,768 packets. CodingMemory has the receiver forget all but 6,650, or half of that while it decodes.
Each forgotten symbol is one more unknown in every repair, so none can be solved.
--control gives the site 4 GiB.
Run from the root of a checkout. Exits 1 while the fault is there."""
import lab as labs
from stress_rig import *

DELAY = 20
MIB, COUNT = 256, 700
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


bodies = [b"".join(map(transaction, range(first, first + 50))) for first in range(0, COUNT, 50)]
islands = {
    name: labs.island(
        name + ".", [labs.write_zone(D, name + ".")], ["earth."] * (name != "earth"), nodes=1
    )
    for name in ("earth", "mars")
}
os.environ["INTERISLAND_JAVA_OPTIONS"] = "-XX:MaxRAM=4g"
with labs.lab_up(
    D, islands, [labs.contact("earth", "mars", DELAY, bits_per_s=10_000_000, loss=0.01)]
) as lab:
    lab.kill(lab.nodes("mars")[0])
    os.environ["INTERISLAND_JAVA_OPTIONS"] = f"-XX:MaxRAM={4096 if CONTROL else MIB}m"
    lab.run("start", "mars-1")
    earth, mars = lab.nodes("earth")[0], lab.nodes("mars")[0]
    assert wait(lambda: lab.serial(earth, "earth.") == 1 and lab.serial(mars, "earth.") == 1)
    seen = {}

    def arrived():
        now = lab.serial(mars, "earth.")
        if now > 1:
            seen.setdefault(now, time.monotonic())
        return now == COUNT + 1

    done = at_once(
        2, lambda i: wait(arrived, 240) if i else [lab.post_edits("earth", body) for body in bodies]
    )[1]
    assert len(seen) > 1, "nothing arrived"
    steps = sorted(seen)
    pause, at = max((seen[after] - seen[before], before) for before, after in zip(steps, steps[1:]))
    verdict(
        done and pause < DELAY,
        f"serial {steps[-1]} of {COUNT + 1} came {seen[steps[-1]] - seen[steps[0]]:.0f} s after the first; "
        f"the longest stand was {pause:.0f} s at serial {at}; a round trip is {2 * DELAY} s; {lab.link('earth', 'mars')['bytes'] // 10**6} MB were sent",
    )
