"""Input: A gateway on one core, told that its machine has 256 MiB, gets a `zone add` of 500,000 names.
Fault: Its heap grew to 125 MiB, though the launcher asked for 35%, and the process to 270 or more.
Right: The zone is served, and the gateway's peak resident memory is under 256 MiB.
Run from the root of a checkout. Exits 1 while the fault is there."""
from rig import *

NAMES = 500_000

hosts = "".join(f"h{i} A 10.{i >> 16}.{i >> 8 & 255}.{i & 255}\n" for i in range(NAMES))
pathlib.Path("big.earth.zone").write_text(HEAD.format("big.earth.", 1) + hosts)
init("earth", 1, EARTH, {"earth.": ""})
form("earth")
cores = os.sched_getaffinity(0)
os.sched_setaffinity(0, {max(cores)})
os.environ["INTERISLAND_JAVA_OPTIONS"] = "-XX:MaxRAM=256m"
node = start("earth", EARTH, 90)
del os.environ["INTERISLAND_JAVA_OPTIONS"]
os.sched_setaffinity(0, cores)
assert node.up and wait(lambda: "is healthy" in pathlib.Path("earth.log").read_text())
said = order("zone add big.earth.zone")
assert "Added" in said, said
time.sleep(8)  # a checkpoint follows
assert ask(EARTH, "h499999.big.earth.").answer[0][0].address == "10.7.161.31"
status = pathlib.Path(f"/proc/{node.pid}/status").read_text()
peak_mib = int(re.search(r"VmHWM:\s+(\d+)", status)[1]) / 1024
verdict(peak_mib < 256, f"a peak of {peak_mib:.0f} MiB")
