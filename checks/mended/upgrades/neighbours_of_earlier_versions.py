"""Input: Earth runs this version. It meets Mars, which runs 0.6, and Venus, which runs 0.5.0. Each replicates the other's zone, which
fills many packets. Venus and Earth take updates, and Venus is then upgraded to 0.6.
Fault: Earth leaves its first messages unchecked for the sake of 0.5, so a rollback can join one from two branches.
Right: Earth and Mars talk from first contact, with no alarm. Nothing passes between Earth and Venus, under `link-version`. After the
upgrade both catch up unaided, and the alarm ends.
Run from the root of a git checkout. Exits 1 while the fault is there."""
import os

from releases_rig import release

if "V05" not in os.environ:
    os.environ["V05"] = release("185f5fcb") + "/bin/interisland"
    os.environ["V06"] = release("8884921d") + "/bin/interisland"
import link_rig
import rig
from link_rig import *

NEW, V05, V06 = II, os.environ["V05"], os.environ["V06"]
VENUS = "127.0.7.1"
MANY = "\n".join(f'n{i} TXT "{os.urandom(60).hex()}"' for i in range(200))


def run_with(program, step):
    rig.II = link_rig.II = program
    step()


def arrives(at, origin, seconds):
    return at.seconds_until(origin.name + ".", origin.add_host(), seconds) is not None


both = {"mars": [MARS], "venus": [VENUS]}
earth = Party("earth", 1, [EARTH], both, "--replicate mars. --replicate venus.", MANY)
mars = Party("mars", 4, [MARS], {"earth": [EARTH]}, "--replicate earth.", MANY)
venus = Party("venus", 2, [VENUS], {"earth": [EARTH]}, "--replicate earth.", MANY)
programs = {earth: NEW, mars: V06, venus: V05}
for party, program in programs.items():
    run_with(program, party.init)
plan = "".join(open(f"{party.name}/party.toml").read() for party in programs)
plan += contact("earth", "mars", 0.05) + contact("earth", "venus", 0.05)
for party, program in programs.items():
    open(f"{party.name}/federation.toml", "w").write(plan)
    run_with(program, party.form)
for party, program in programs.items():
    run_with(program, lambda: party.start(party.ips[0]))
assert all(wait(party.is_up, 90) for party in programs), sh("tail -n 5 *.log")

with_06 = arrives(mars, earth, 60) and arrives(earth, mars, 60) and not mars.alarms()
raised = wait(lambda: earth.alarms() == ["link-version"], 40)
dark = not arrives(venus, earth, 8) and not arrives(earth, venus, 8)
venus.kill(VENUS)
run_with(V06, lambda: venus.start(VENUS))
assert wait(lambda: venus.status(VENUS)["version"] >= "0.6" and venus.is_up(), 120)
back = arrives(venus, earth, 90) and arrives(earth, venus, 60)
calm = wait(lambda: not earth.alarms() and "rolled-back" not in venus.alarms(), 30)
verdict(
    with_06 and raised and dark and back and calm,
    f"talks with 0.6: {with_06}; with 0.5, alarm: {raised}, blackout: {dark}; after the upgrade, talks: {back};"
    f" alarms: {earth.alarms()}, {mars.alarms()}, {venus.alarms()}",
)
