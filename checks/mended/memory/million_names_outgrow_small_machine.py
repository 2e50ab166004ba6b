"""Input: A gateway on one core, told that its machine has 256 MiB, gets a `zone add` of a million names.
Gap: It needed about 280 MiB.
Right: The zone is served, and the gateway's peak resident memory is under 256 MiB.
Run from the root of a checkout. Exits 1 while the gap is there."""

from costs import *

pathlib.Path("big.earth.zone").write_text(HEAD.format("big.earth.", 1) + hosts(1_000_000))
init("earth", 1, EARTH, {"earth.": ""})
form("earth")
os.environ["INTERISLAND_JAVA_OPTIONS"] = "-XX:MaxRAM=256m"
with one_core():
    node = up("earth", EARTH)
del os.environ["INTERISLAND_JAVA_OPTIONS"]
said = order("zone add big.earth.zone")
assert "Added" in said, said
time.sleep(8)  # a checkpoint follows
assert ask(EARTH, "h999999.big.earth.").answer[0][0].address == "10.15.66.63"
peak_mib = counter(node, "status", "VmHWM") / 1024
verdict(peak_mib < 256, f"a peak of {peak_mib:.0f} MiB on a machine of 256")
