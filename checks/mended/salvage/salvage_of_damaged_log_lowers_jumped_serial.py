"""Input: An island of one gateway that has never been backed up (so it raises its ceilings by itself) takes 50 updates. Then its operator loads the zone's
file with a date as the serial, 2027010800, which is taken with no order, and hosts see it. The gateway is stopped. One bit flips in its log, among the 50 updates.
The gateway will not serve, so the operator follows the runbook: `salvage --accept-loss`, start, `resume --all`.
Fault: Hosts get a serial of about 100000000, after 2027010800. `salvage` warns of lost updates, but not that its ceilings may be too low, and asks for no --leap.
Right: The updates after the damage are lost (known), but the serial goes on above all that were shown, or `salvage` refuses without --leap or --serial.
Promises: B12, A3, A4, R4. The README's lists of older serials have no such case, and no backup is void here.
Cause: Ceilings lets a serial use a raised ceiling once every member's *log* has it (Headroom, CeilingCommand.Raise), with no checkpoint. Salvage.replay ends at the
damage, and Leaps.restore trusts that state's ceilings though Salvaged.logDamaged is set. (By reading, so does a damaged survivor of three whose `backup --supersede` was taken at another gateway.)
With --control, the bit flips among 50 updates that follow the load. Run as root from the root of a checkout. Exits 1 while the fault is there."""
from rig import *
import json

CONTROL, DATE = "--control" in sys.argv, 2027010800
node = one()


def log():
    return max(D.glob("earth/data/*/log/*.log"), key=os.path.getmtime)


def updates(tag):
    open("edits", "w").write(
        "".join(
            json.dumps(
                {"zone": "earth.", "add": [f'{tag}{k}.earth. 60 IN TXT "{os.urandom(60).hex()}"']}
            )
            + "\n"
            for k in range(50)
        )
    )
    before = len(log().read_bytes().rstrip(b"\0"))
    assert "Saved 50" in order("update edits")
    return (before + len(log().read_bytes().rstrip(b"\0"))) // 2


early = updates("a")
open("new.zone", "w").write(
    re.sub(
        r"(SOA\s+\S+ \S+ )\d+",
        rf"\g<1>{DATE}",
        sp.check_output(
            f"{II} zone export earth. --config earth/earth-1.toml", shell=True, text=True
        ),
    )
)
print(order("zone load new.zone"))
late = updates("b")
time.sleep(2)
seen = serial(EARTH, "earth.")
assert seen == DATE + 50, seen
node.terminate()
node.wait()
place = late if CONTROL else early
must(f"rm -r {log().parents[1]}/log-twin")  # the second copy is lost too
with open(log(), "r+b") as file:
    os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, place)[0] ^ 1]), place)
node = start("earth", EARTH, 10)
assert not node.up, "the gateway mended itself"
node.terminate()
node.wait()
salvage = f"{II} salvage earth/earth-1.toml --accept-loss"
said = sh(salvage)
if "cannot be trusted" in said:
    said += sh(f"{salvage} --leap 1000000000 --serial earth.={seen + 1000}")
print(said)
bg(f"{II} node earth/earth-1.toml", "earth.log")
assert wait(lambda: order("resume --all") and isinstance(serial(EARTH, "earth."), int), 40)
after = serial(EARTH, "earth.")
verdict(
    0 < (after - seen) % 2**32 < 2**31,
    f"hosts had serial {seen}, and after the salvage get {after}",
)
