"""Input: A federation file has 40,000 contacts and as many blackouts, one inside each contact. The manual allows 100,000 of each. A gateway starts with it.
Fault: The gateway answers nothing for minutes, with one core busy. The time grows with contacts times blackouts. `check` and `form` take as long.
Right: It answers within 60 s of processor time, as it does for the same plan with the blackouts already cut out.
Promises: L16, L1; docs/reference/configuration.md.
Cause: Blackout.cut copies the whole list of contacts through a stream, once for each blackout.
--control writes the 80,000 contacts that are left.
Run from the root of a checkout. Exits 1 while the fault is there."""
from stress_rig import *


def at(seconds):
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(2e9 + seconds))


def table(kind, begin, end):
    return f'[[{kind}]]\nfrom = "earth"\nto = "mars"\nstart = {at(begin)}\nend = {at(end)}\n'


def contact(begin, end):
    return table("contacts", begin, end) + "bits_per_s = 2000000\ndelay_s = 600\n"


init("earth", 1, EARTH, {"earth.": ""}, f"--neighbour mars={MARS}:4556")
init("mars", 4, MARS, {"mars.": ""})
pathlib.Path("earth/federation.toml").write_text(
    open("earth/party.toml").read() + open("mars/party.toml").read()
)
form("earth")
with open("earth/federation.toml", "a") as plan:
    for begin in range(0, 40_000 * 7200, 7200):
        plan.write(
            contact(begin, begin + 600) + contact(begin + 900, begin + 3600)
            if CONTROL
            else contact(begin, begin + 3600) + table("blackouts", begin + 600, begin + 900)
        )
node = boot("earth", EARTH, 2048, 1)


def busy_s():
    fields = pathlib.Path(f"/proc/{node.pid}/stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


assert wait(lambda: node.poll() is not None or busy_s() > 60 or serial(EARTH, "earth.") == 1, 300)
assert node.poll() is None, log(node)
right = serial(EARTH, "earth.") == 1
verdict(
    right,
    f"after {busy_s():.0f} s of processor time the gateway "
    + ("answers" if right else "still does not answer"),
)
