"""Input: An island of one gateway acknowledges 100 updates, and is killed. No checkpoint has them yet. One bit flips in the middle of its log.
The operator starts it. If it does not serve, the operator follows the runbook: `salvage --accept-loss`, start, `resume --all`.
Fault: The acknowledged updates behind the bad bit are gone, and their names are denied, though all but one of them are still sound on the disk.
Right: No acknowledged update is denied. One bad bit in a checkpoint costs nothing, since each of its files has a twin.
Promises: B13.
Cause: LogStore wrote each entry once, and Twins covers only checkpoints. LogTwin now keeps a second copy.
With --control, the bit is left alone.
Run from the root of a checkout. Exits 1 while the fault is there."""
from known_rig import *

COUNT = 100
federation({"earth": ({"earth.": ""}, "")})


def largest_log():
    files = [
        each
        for each in D.glob("earth/data/*/log/**/*")
        if each.is_file() and not each.name.startswith(("LOG", "OPTIONS", "MANIFEST"))
    ]
    return max(files, key=lambda each: len(each.read_bytes().rstrip(b"\0")))


def has(k):
    return look("earth", f"h{k}.earth.", "TXT")


for k in range(COUNT):
    update("earth", "earth.", f'h{k}.earth. 300 IN TXT "{os.urandom(120).hex()}"')
time.sleep(3)
stop("earth")
if not CONTROL:
    log = largest_log()
    place = len(log.read_bytes().rstrip(b"\0")) // 2
    with open(log, "r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, place)[0] ^ 1]), place)

NODES["earth"] = bg(f"{II} node earth/earth-1.toml", "earth.log")
salvaged = not wait(lambda: look("earth", "ns.earth.").values, 25)
if salvaged:
    stop("earth")
    print(sh(f"{II} salvage earth/earth-1.toml --accept-loss"))
    run("earth")
    do("earth", "resume --all --no-wait")
    assert wait(lambda: look("earth", "ns.earth.").values), "the salvaged gateway does not serve"
lost = [k for k in range(COUNT) if not has(k).values]
verdict(
    not lost,
    f"{'after' if salvaged else 'with no'} salvage, {len(lost)} of {COUNT} acknowledged updates are gone"
    + (f"; h{lost[-1]}.earth. gives {has(lost[-1])}" if lost else ""),
)
