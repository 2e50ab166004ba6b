"""Input: One bit of settings.json goes bad in the data folder of a stopped gateway, so that one "key" reads "kex". The gateway
is started three times.
Fault: Each time it joins, and ends two seconds later with a NullPointerException on the state loop that does not name the file.
Right: It runs, as it does when that file is empty, missing or no JSON, or else it refills itself.
Promise: N4 (a damaged folder refills itself), and "every stored byte has a checksum" (docs/design/cluster.md).
Cause: SettingsFile.read has no checksum and takes a Setting whose key is null. SettingsWatch.judge then throws in
Setting.leavesTrace, on a timer of the state loop, before it can save the file anew.
--control changes no bit. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from lab import *

with scratch() as f, lab_up(f, {"earth": island("earth.", [write_zone(f, "earth.")])}) as lab:
    node, ends = lab.nodes("earth")[0], []
    lab.kill(node)
    settings = Path(node["data"]) / "settings.json"
    if "--control" not in sys.argv:
        settings.write_bytes(settings.read_bytes().replace(b'"key"', b'"kex"', 1))
    for _ in range(3):
        process = subprocess.Popen(
            [PRODUCT, "node", lab.folder / node["name"] / "node.toml"],
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        with suppress(subprocess.TimeoutExpired):
            ends.append(process.wait(12))
        process.kill()
        output = process.communicate()[0]
    print(*output[max(0, output.find("ERROR")) :].splitlines()[:6], sep="\n")
    print(f"{len(ends)} of 3 starts ended by themselves, with the statuses {ends}")
    sys.exit(1 if ends else 0)
