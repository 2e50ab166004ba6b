"""Input: A lone gateway is backed up. It takes 50 updates and makes a serial jump by the runbook (`backup --supersede --serial`, `zone load`).
One bit flips in its log, among the 50 updates. The operator runs `restore --replace` with the first backup, and resumes.
Fault: Hosts get a serial of about 100000000 after 2027010850. `restore` only notes the damage, though the readable part of the folder (and its `roll-call`) shows that the backup is void.
Right: It passes the folder's ceiling, as `salvage` of the same folder does, or refuses without --leap. Neither would cost a sound backup anything.
Promises: B12, A3. Cause: 69f06e35 is only a warning. RestoreCommand takes a damaged folder's serials, and neither its ceilings nor its roll calls. Older.
With --control, the bit flips among later updates. Run as root from the root of a checkout. Exits 1 while the fault is there."""
from rig import *
import json

CONTROL, DATE = "--control" in sys.argv, 2027010800
node = one()
assert "sound" in order("backup first.backup")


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
assert "void" in order(f"backup second.backup --supersede --serial earth.={DATE}")
open("new.zone", "w").write(
    re.sub(r"(SOA\s+\S+ \S+ )\d+", rf"\g<1>{DATE}", order("zone export earth.")) + "\n"
)
order("zone load new.zone")
late = updates("b")
time.sleep(2)
seen = serial(EARTH, "earth.")
assert seen == DATE + 50
node.kill()
node.wait()
place = late if CONTROL else early
must(f"rm -r {log().parents[1]}/log-twin")  # the second copy is lost too
with open(log(), "r+b") as file:
    os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, place)[0] ^ 1]), place)
said = sh(f"{II} restore first.backup earth/earth-1.toml --replace")
print(said)
if "Then start the gateways" not in said:
    verdict("--leap" in said or "--serial" in said, "restore refused")
assert start_and_resume("earth", EARTH).up and wait(
    lambda: isinstance(serial(EARTH, "earth."), int)
)
after = serial(EARTH, "earth.")
verdict(0 < (after - seen) % 2**32 < 2**31, f"hosts had serial {seen}, and now get {after}")
