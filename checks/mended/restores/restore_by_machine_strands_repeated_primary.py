"""Input: As replace_strands_repeated_primary, but Earth has three gateways, and they are restored machine by machine, as the runbook says.
`restore --replace` refuses and prints a `--serial`, which the operator gives on each. Then `primary add` is repeated, and `resume --all`.
Fault: The zone misses under `primary-behind` until `rewind`, though the primary has the newest serial that any host saw.
Right: The zone is followed and answers.
Promises: A6, B15. 8704401b caused it, and 8058c345 missed it.
Cause: Only Leaps.goPast sets `inFolder`, and RestoredZones.renew leaves out of it each zone that has a `--serial`.
With --control one command restores all three.
Run from the root of a checkout, with BIND installed. Exits 1 while the fault is there."""
from known_rig import *
import clients_rig

ZONE, PRIMARY, DATE = "shop.earth.", "127.0.9.1", 2027010500
CONFIGS = [f"earth/earth-{n}.toml" for n in (1, 2, 3)]
bind(PRIMARY, {ZONE: zone_file(ZONE, "www A 192.0.2.2", 5)})
address("earth")
nodes = clients_rig.three({"earth.": "", ZONE: "www A 192.0.2.1\n"})
do("earth", "backup earth.backup")
do("earth", f"primary add {ZONE} {PRIMARY}")
edit(
    PRIMARY, ZONE, "add", "@", 300, "SOA", f"ns.invalid. admin.invalid. {DATE} 3600 600 2419200 300"
)
notify("earth", ZONE, PRIMARY)
assert wait(lambda: look("earth", f"www.{ZONE}").serials == {ZONE: DATE})
time.sleep(1)
for node in nodes:
    node.kill()
    node.wait()

if CONTROL:
    must(f"{II} restore earth.backup {' '.join(CONFIGS)} --replace")
else:
    said = sh(f"{II} restore earth.backup {CONFIGS[0]} --replace")
    print(said)
    options = " ".join(re.findall(r"--serial \S+=\d+", said))
    if options:
        said = sh(f"{II} restore earth.backup {CONFIGS[0]} --replace {options}")
    epoch = re.search(r"--epoch \d+", said)[0]
    for config in CONFIGS[1:]:
        must(f"{II} restore earth.backup {config} --replace {options} {epoch} >/dev/null")
for index in range(3):
    clients_rig.launch(index)
assert wait(lambda: get("earth", "/v1/status")["answering"], 90)
print(*attempt("earth", f"primary add {ZONE} {PRIMARY}"))
do("earth", "resume --all")
after = settled("earth", f"www.{ZONE}", seconds=20)
verdict(after.serials == {ZONE: DATE}, f"20 s after `resume`: {after}; alarms: {alarms('earth')}")
