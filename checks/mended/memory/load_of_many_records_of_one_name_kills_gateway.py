"""Input: A gateway of 256 MiB gets zone texts with a million small records at one name, 14.2 MiB, or as many as a number says.
They are added, loaded again, replaced, deleted, loaded into a small zone, and sent before the SOA.
Fault: The gateway ended with OutOfMemoryError.
Right: The zone is added whole, a change that is too large gets 413, and the gateway goes on.
Promises: L1, L7, L20, N13.
Run from the root of a checkout. Exits 1 while the fault is there."""
import http.client

from fleet_rig import *

COUNT = next((int(word) for word in sys.argv if word.isdigit()), 1_000_000)
CROWD = f"$GENERATE 1-{COUNT} h 60 TXT $\n"


def step(what, verb, zone, text, wanted):
    token = pathlib.Path("earth/operator.token").read_text().strip()
    connection = http.client.HTTPConnection(EARTH, 8053, timeout=100)
    try:
        path = f"/v1/admin/zones/{verb}?zone={zone}"
        connection.request("POST", path, text.encode(), {"Authorization": "Bearer " + token})
        reply = connection.getresponse()
        status, said = reply.status, reply.read()[:200]
    except (OSError, http.client.HTTPException):
        time.sleep(1)
        status, said = 0, sh("tail -n 2 earth.log")
    print(what, status, said)
    if status != wanted:
        verdict(False, f"{what}: {status} {said}")


init("earth", 1, EARTH, {"earth.": ""})
form("earth")
node = bg(f"env INTERISLAND_JAVA_OPTIONS=-XX:MaxRAM=256m {II} node earth/earth-1.toml", "earth.log")
assert wait(lambda: ask(EARTH, "earth.", "SOA", timeout=0.3).answer, 60)
first, second = (HEAD.format("z.earth.", number) for number in (1, 2))
step("adding", "add", "z.earth.", first + CROWD, 200)
step("loading the same", "load", "z.earth.", first + CROWD, 200)
step("replacing", "load", "z.earth.", second + CROWD.replace(" 60 ", " 90 "), 413)
step("deleting", "load", "z.earth.", second, 413)
step("loading a new name", "load", "earth.", HEAD.format("earth.", 2) + CROWD, 413)
step(
    "a late SOA", "add", "y.earth.", "$ORIGIN y.earth.\n" + CROWD + HEAD.format("y.earth.", 1), 413
)
verdict(
    node.poll() is None and serial(EARTH, "z.earth.") == 1,
    "the gateway must serve the zone as it was added",
)
