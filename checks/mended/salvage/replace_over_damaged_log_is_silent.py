"""Input: A lone gateway is backed up. It takes 50 updates, hides hr.earth., and makes a serial jump by the runbook (`backup --supersede --serial`, `zone load`).
One bit flips in its log, among the 50 updates. The operator runs `restore --replace` with the first backup, and resumes.
Fault: `restore` prints "Reading the serials in ..." and no word of the damage. Hosts get a serial of about 100000000 after 2027010850, and the hide is gone.
Right: It says that the folder's log is damaged (as it does for a folder that cannot be read, and as `salvage` now does), or refuses without --leap.
Promises: B12, A3, G13; runbooks.md, "Restore": a zone "starts above the serial that the folder has", "What the folder hid stays hidden".
Cause: RestoreCommand.held never looks at Salvaged.logDamaged, so it takes the part before the damage for the whole folder. 9a606dfb mended only `salvage`. Older.
With --control, the bit flips among later updates. Run as root from the root of a checkout. Exits 1 while the fault is there."""
from rig import *
import json

CONTROL, DATE = "--control" in sys.argv, 2027010800
node = one({"earth.": "", "hr.earth.": ""})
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
print(order("hide hr.earth."))
if "--hide-only" not in sys.argv:
    assert "void" in order(f"backup second.backup --supersede --serial earth.={DATE}")
    open("new.zone", "w").write(
        re.sub(r"(SOA\s+\S+ \S+ )\d+", rf"\g<1>{DATE}", order("zone export earth.")) + "\n"
    )
    print(order("zone load new.zone"))
late = updates("b")
time.sleep(2)
seen = serial(EARTH, "earth.")
node.kill()
node.wait()
place = late if CONTROL else early
must(f"rm -r {log().parents[1]}/log-twin")  # the second copy is lost too
with open(log(), "r+b") as file:
    os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, place)[0] ^ 1]), place)
print(sh(f"{II} salvage earth/earth-1.toml"))
said = sh(f"{II} restore first.backup earth/earth-1.toml --replace")
print("--\n" + said)
if re.search("damaged|cannot be read|cannot be trusted", said):
    verdict(True, "restore told of the damage")
bg(f"{II} node earth/earth-1.toml", "earth.log")
resumed = []
assert wait(lambda: resumed.append(order("resume --all")) or "Resumed" in resumed[-1])
print(resumed[-1])
assert wait(lambda: isinstance(serial(EARTH, "earth."), int))
after, hidden = serial(EARTH, "earth."), bool(re.search(r"Hidden.*hr\.earth", resumed[-1]))
verdict(
    0 < (after - seen) % 2**32 < 2**31 and hidden,
    f"no word of damage; hosts had serial {seen}, and now get {after}; hr.earth. hidden: {hidden}",
)
