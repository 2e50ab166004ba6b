"""Input: `zone add` of a large zone with a token of its own. The whole body has been sent, and the operator then deletes the token. New calls with it get 401.
Fault: none besides. The zone is added seconds later, with 200.
Right result: the call ends with 403, and the zone is not added.
Promise: G20; security.md, "calls and transfers under way with it end too".
Cause: ZoneRoutes.load got call.permit(), but ZoneRoutes.add and upload give their parts and Install without it.
--control: the token is revoked before the last bytes of the body are sent."""
from clients_rig import *
import http.client

TOKEN = "t" * 32
init("earth", 1, EARTH, {"earth.": ""})
before = open("earth/secrets.toml").read()
open("earth/secrets.toml", "a").write(
    f'\n[tokens.old]\nsecret = "{TOKEN}"\nrights = ["admin", "update"]\n'
)
form("earth")
assert start("earth", EARTH).up
names = "".join(
    f"h{i} TXT {os.urandom(16).hex()}\n" for i in range(int(os.environ.get("NAMES", 2_000_000)))
)


def post(path, data, held_back=0):
    call = http.client.HTTPConnection(EARTH, 8053, timeout=200)
    call.request(
        "POST",
        path,
        data[: len(data) - held_back],
        {"Authorization": "Bearer " + TOKEN, "Content-Length": len(data)},
    )
    return call


control = "--control" in sys.argv
data = (HEAD.format("big.earth.", 1) + names).encode()
call = post("/v1/admin/zones/add?zone=big.earth.", data, 10 if control else 0)
time.sleep(0.3)
open("earth/secrets.toml", "w").write(before)
assert wait(lambda: post("/v1/updates", b"").getresponse().status == 401)
revoked = time.monotonic()
assert not addresses(EARTH, "ns.big.earth."), "added before the revocation"
if control:
    call.send(data[-10:])
reply = call.getresponse()
verdict(
    not addresses(EARTH, "ns.big.earth."),
    f"{time.monotonic() - revoked:.1f} s after the token was refused: {reply.status} {reply.read().decode()}",
)
