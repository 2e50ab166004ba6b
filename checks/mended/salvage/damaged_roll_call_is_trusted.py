"""Input: As salvage_of_damaged_log_lowers_jumped_serial.py (a serial jumps to a date, and a bit flips earlier in the log), but the damage also zeroes the 16 bytes of `roll-call`.
Fault: (minor, two faults) `salvage` asks for no --leap, and hosts get a serial of about 100000000 after 2027010850. A missing file does the same.
Right: A note that is damaged or missing counts as a lost raise, as an empty one does. Every gateway that has run has a note, as the founding makes a roll call.
Promises: B12, A3, A4. Cause: cae6ff22's RoundFile has no checksum, and reads a missing file as "no roll call yet".
With --control, `roll-call` is left alone. Run as root from the root of a checkout. Exits 1 while the fault is there."""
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
place = early
must(f"rm -r {log().parents[1]}/log-twin")  # the second copy is lost too
with open(log(), "r+b") as file:
    os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, place)[0] ^ 1]), place)
note = log().parents[1] / "roll-call"
if not CONTROL:
    note.write_bytes(bytes(16))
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
