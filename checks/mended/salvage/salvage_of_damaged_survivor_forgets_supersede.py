"""A second way to salvage_of_damaged_log_lowers_jumped_serial.py, at an island that has backups.
Input: Three gateways. The operator makes a serial jump by the runbook, at gateway 1: `backup --supersede --serial`, then `zone load` with serial 2027010800.
Gateways 1 and 2 are lost. One bit flips in gateway 3's log, among updates from before that backup. It is salvaged and resumed.
Fault: Hosts get a serial of about 100000000, after 2027010800, with no warning about serials.
Right: The serial goes on above all that were shown, or `salvage` refuses without --leap. Promises: B12, A3, A4.
Cause: A member answers the ceilings' roll call once its log has the reset, and takes no checkpoint. `salvage` trusts the ceilings of a log that ends early.
With --control, the bit flips among later updates. Run as root from the root of a checkout. Exits 1 while the fault is there."""
from core_rig import *

CONTROL, DATE = "--control" in sys.argv, 2027010800
isl = Island(3, {"earth.": ""})
isl.start(1, 2, 3)
assert isl.well(1, 2, 3)
assert "sound" in isl.order(1, "backup first.backup")


def log():
    return max(isl.data(3).glob("log/*.log"), key=os.path.getmtime)


def updates(tag):
    before = len(log().read_bytes().rstrip(b"\0"))
    for k in range(50):
        assert (
            isl.update(3, "earth.", [f'{tag}{k}.earth. 60 IN TXT "{os.urandom(60).hex()}"'])[0]
            == 200
        )
    return (before + len(log().read_bytes().rstrip(b"\0"))) // 2


early = updates("a")
assert "void" in isl.order(1, f"backup earth.backup --supersede --serial earth.={DATE}")
open("new.zone", "w").write(
    re.sub(
        r"(SOA\s+\S+ \S+ )\d+",
        rf"\g<1>{DATE}",
        isl.call(1, "/v1/admin/zones/export?zone=earth.", raw=True)[1].decode(),
    )
)
print(isl.order(1, "zone load new.zone"))
late = updates("b")
time.sleep(2)
seen = serial(address(3), "earth.")
assert seen == DATE + 50, seen
isl.kill(1, 2, 3)
place = late if CONTROL else early
with open(log(), "r+b") as file:
    os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, place)[0] ^ 1]), place)
salvage = f"{II} salvage earth/earth-3.toml --accept-loss"
said = sh(salvage)
if "cannot be trusted" in said:
    said += sh(f"{salvage} --leap 1000000000 --serial earth.={seen + 1000}")
print(said)
isl.start(3)
assert wait(
    lambda: isl.order(3, "resume --all") and isinstance(serial(address(3), "earth."), int), 40
)
after = serial(address(3), "earth.")
verdict(
    0 < (after - seen) % 2**32 < 2**31,
    f"hosts had serial {seen}, and after the salvage get {after}",
)
