"""Input: Mars holds earth. whole. Earth loses its folder and is rebuilt by the runbook from its zone file (`form --rebuilt`), out of contact, and takes 50 updates.
Its serial had been a date, so when Mars is back and tells of it, Earth leaps past that by itself, and hosts see about 2127010800. The contact ends.
One bit flips in Earth's log, among the 50 updates. `salvage --accept-loss`, start, `resume --all`.
Fault: `salvage` asks for no --leap, and hosts get a serial of about 1100000000. The commit before cae6ff22 refused every such salvage.
Right: The serial goes on above all that were shown, or `salvage` refuses without --leap. Promises: B12, A3, A4; runbooks.md: "If the rest raised a ceiling ... It says so".
Cause: RoundFile takes it that ceilings are raised only by a roll call. Leaps.told (through allow), formedAgain and Outside's leap raise them with none (Line.skippingTo).
With --control, the bit flips among updates after the leap. Run as root from the root of a checkout. Exits 1 while the fault is there."""
from rig import *
import json

CONTROL, DATE = "--control" in sys.argv, 2027010800
earth, mars = two({"earth.": ""}, {"mars.": ""}, delay=0.1)
open("new.zone", "w").write(HEAD.format("earth.", DATE))
print(order("zone load new.zone --force"))
print(order("subscribe earth.", "mars", MARS))
assert wait(
    lambda: any(
        (z["zone"], z["whole"], z["serial"]) == ("earth.", True, DATE)
        for z in json.loads(sh(f"curl -s --noproxy '*' http://{MARS}:8053/v1/status"))["zones"]
    ),
    60,
)
earth.kill()
earth.wait()
mars.terminate()
mars.wait()
shutil.rmtree("earth/data")
print(sh(f"{II} form earth/earth-1.toml --rebuilt"))
earth = start_and_resume("earth", EARTH)
assert earth.up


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
mars = start("mars", MARS)
assert wait(lambda: serial(EARTH, "earth.") > DATE, 90), serial(EARTH, "earth.")
mars.terminate()
mars.wait()
late = updates("b")
time.sleep(2)
seen = serial(EARTH, "earth.")
earth.kill()
earth.wait()
place = late if CONTROL else early
must(f"rm -r {log().parents[1]}/log-twin")  # the second copy is lost too
with open(log(), "r+b") as file:
    os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, place)[0] ^ 1]), place)
salvage = f"{II} salvage earth/earth-1.toml --accept-loss"
said = sh(salvage)
if "cannot be trusted" in said:
    said += sh(f"{salvage} --leap 1000000000 --serial earth.={seen + 1000}")
print(said)
assert "log is damaged" in said
assert start_and_resume("earth", EARTH).up and wait(
    lambda: isinstance(serial(EARTH, "earth."), int)
)
after = serial(EARTH, "earth.")
verdict(
    0 < (after - seen) % 2**32 < 2**31,
    f"hosts had serial {seen}, and after the salvage get {after}",
)
