"""Input: A lone gateway's disk is failing, so the operator follows "Move a data folder": stop, `cp -a`, change `data`, `vouch`.
  One bit of one file of the newest checkpoint is bad. Its second copy in `twins/` is sound.
Fault: `vouch` says that the folder "cannot be used", and names no way on. The runbook's table sends a damaged lone folder to `salvage`,
  which leaps the serials and needs `resume` and `adopt`, though nothing is lost.
Right: `vouch` mends the file from its second copy, as a start does, and the gateway serves all its updates.
Promises: N16, and the runbook.
Cause (by reading): `Founding.open` calls `DataFolder.open` alone, with none of `mendCheckpoint`, `dropDamagedCheckpoint` and `mendLog`
  that `FolderOpener.open` falls back on. `skip` and `skip --cancel` open the folder in the same way.
With --control no bit is flipped.
Run from the root of a checkout. Exits 1 while the fault is there."""
from fleet_rig import *

federation({"earth": ({"earth.": "".join(f"h{k} A 192.0.2.1\n" for k in range(2000))}, "")})
update("earth", "earth.", "saved.earth. 300 IN A 192.0.2.2")
time.sleep(2)
stop("earth")
must(
    f"cp -a {next(D.glob('earth/data/*'))} moved; sed -i -E 's|^data = .*|data = \"{D}/moved\"|' earth/earth-1.toml"
)
if not CONTROL:
    newest = max(D.glob("moved/checkpoints/*"))
    victim = max(
        (each for each in newest.rglob("*") if each.is_file()), key=lambda each: each.stat().st_size
    )
    with open(victim, "r+b") as file:
        place = victim.stat().st_size // 2
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, place)[0] ^ 1]), place)
said = sh(f"{II} vouch earth/earth-1.toml")
NODES["earth"] = bg(f"{II} node earth/earth-1.toml", "earth.log")
serves = wait(lambda: look("earth", "saved.earth.").values, 20)
verdict(serves, f"vouch said: {said[:300]}; the gateway {'serves' if serves else 'refuses'}")
