"""Input: several clients upload large transactions, which the island takes one at a time. The last has its own token, and its body has been sent whole.
Fault: the operator deletes that token from the secrets file while its transaction still waits its turn. New calls with it get 401.
Right result: the call ends with 403, and nothing of it is saved. Instead it is begun and saved 3 to 5 s after the revocation, with 200.
Promise: G20; security.md, "calls and transfers under way with it end too".
Cause: UpdateRoutes checks the grant only when it hands a batch over. Updater.applyRest and LargeUpload (its wait for the slot, and each piece) never look again.
--control: the token is revoked before the last byte of the body is sent."""
from clients_rig import *
import http.client

TOKEN, OTHERS, EDITS = "t" * 32, 6, 300_000
init("earth", 1, EARTH, {"earth.": ""})
before = open("earth/secrets.toml").read()
open("earth/secrets.toml", "a").write(
    f'\n[tokens.stolen]\nsecret = "{TOKEN}"\nrights = ["update"]\n'
)
form("earth")
assert start("earth", EARTH).up
operator = open("earth/operator.token").read().strip()


def body(label, edits):
    return json.dumps(
        {"zone": "earth.", "add": [f"{label}{i}.earth. 60 IN A 10.0.0.1" for i in range(edits)]}
    ).encode()


def post(token, data, held_back=0):
    call = http.client.HTTPConnection(EARTH, 8053, timeout=200)
    call.request(
        "POST",
        "/v1/updates",
        data[: len(data) - held_back],
        {"Authorization": "Bearer " + token, "Content-Length": len(data)},
    )
    return call


def revoke():
    open("earth/secrets.toml", "w").write(before)
    assert wait(lambda: post(TOKEN, b"").getresponse().status == 401)


bodies = [body(f"o{n}-", EDITS) for n in range(OTHERS)]
mine = body("stolen", EDITS)
others = [post(operator, data) for data in bodies]
control = "--control" in sys.argv
call = post(TOKEN, mine, 10 if control else 0)
time.sleep(2)
revoke()
revoked = time.monotonic()
assert not addresses(EARTH, "stolen0.earth."), "saved before the revocation"
if control:
    call.send(mine[-10:])
reply = call.getresponse()
verdict(
    not addresses(EARTH, "stolen0.earth."),
    f"{time.monotonic() - revoked:.1f} s after the token was refused: {reply.status} {reply.read().decode()}",
)
