"""Input: An origin and its subscriber both have 256 MiB, or as many as a number says. One name is added, replaced, edited and deleted,
each time just within the room that the manual gives, and then past it. With --short its records are addresses, and else texts of 10 kB.
The zone also has a name of nearly 16 MiB, which gains a child, is transferred, and is loaded at a restart.
Right: What is within the room reaches the subscriber, the rest is refused, and both gateways run throughout.
Promises: L6, L7, N13, L20.
Run from the root of a checkout. Exits 1 if anything else happens."""
from stress_rig import *

MIB = next((int(word) for word in sys.argv if word.isdigit()), 256)
SHORT = "--short" in sys.argv
ROOM = (88 if MIB == 256 else MIB // 2) * 2**20 // 8
DATA = 4 if SHORT else 9960
FULL = ROOM // (DATA + 32 + len("a.earth.") + 1)
MOST = 2**24 * 0.99 / (DATA + 8)
chance = random.Random(1)
faults = []


def records(name, count):
    if SHORT:
        numbers = chance.sample(range(2**24), int(count))
        data = (f"A 10.{n >> 16}.{n >> 8 & 255}.{n & 255}" for n in numbers)
    else:
        data = (
            "TXT " + " ".join(base64.b64encode(chance.randbytes(186)).decode() for _ in range(40))
            for _ in range(int(count))
        )
    return [f"{name}.earth. 300 IN {each}" for each in data]


def step(what, taken, wanted):
    follows = wait(
        lambda: any(node.poll() is not None for node in (earth, mars))
        or serial(MARS, "earth.") == serial(EARTH, "earth."),
        60,
    )
    print(what, "taken" if taken else "refused", "at peaks of", peak(earth), peak(mars))
    for node in earth, mars:
        if not serves_own(node):
            verdict(False, f"{node.name} died: {last_words(node)}")
    if taken != wanted or not follows:
        faults.append(what)


def delete(*names):
    message = dns.update.UpdateMessage("earth.", keyring=key())
    for name in names:
        message.delete(name)
    try:
        return dns.query.tcp(message, EARTH, 30).rcode() == 0
    except (EOFError, OSError):
        return False


def post(add=(), delete=()):
    return update(earth, "earth.", add, delete)[0] == 200


shares = {"a": 0.98, "b": 1.02, "e": 0.6, "z": 99}
held = [line for name in shares for line in records(name, min(MOST, FULL * shares[name]))]
earth, mars = pair(MIB, {"earth.": "\n".join(held) + "\n"}, earth_mib=MIB)
step("the first copy", True, True)
step("one more record", post(records("a", 1)), True)
step("one more past the room", post(records("b", 1)), FULL > MOST)
step("a child of the largest name", post(["kid.z.earth. 300 IN CNAME z.earth."]), True)
step("deleting several names past the room", delete("a", "e"), False)
step("deleting past the room", delete("b"), FULL > MOST)
step("deleting", delete("a"), True)
step("adding", post(records("c", FULL * 0.49)), True)
step("adding past the room", post(records("f", FULL * 0.52)), False)
old = []
for _ in range(3):
    new = records("d", FULL * 0.19)
    step("replacing", post(new, old), True)
    old = new
for ip in EARTH, MARS:
    ask(ip, "z.earth.", "MX")
said = sh(f"dig -y {keytext()} @{EARTH} earth. AXFR | tail -4")
step("a transfer", "XFR size" in said, True)
for node in earth, mars:
    node.kill()
    node.wait()
earth, mars = boot("earth", EARTH, MIB), boot("mars", MARS, MIB)
wait(lambda: call(earth, "GET", "/healthz")[0] == 200)
step("an update after a restart", post(records("g", 1)), True)
verdict(not faults, f"wrong: {faults}")
