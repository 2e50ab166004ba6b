"""Input: a token and a TSIG key may update "*.earth.". The operator narrows both to "a.earth." in the secrets file, while the node's config has an unrelated typing mistake.
Fault: that mistake (bad-config). Both the last good config and the new secrets file allow a.earth., but the token now gets 401 and the key BADKEY.
  With --widen there is no fault: a token is widened from "a.earth." to "*.earth.", and its upload under way ends with 403, "revoked, or lost a right".
Right result: updates of a.earth. go on.
Promise: O8; configuration.md, "the last good config stays in force", and only what the secrets file "no longer has" is revoked.
Cause: Grant.includes compares patterns by equality, not by what they cover. Access.narrowed drops a credential unless one grant includes the other, and Caller.requireUnrevoked uses the same test.
--control: the config has no mistake (with --widen: "*.earth." is added beside "a.earth.")."""
from clients_rig import *
import http.client

TOKEN, SECRET = "t" * 32, "A" * 43 + "="
WIDEN, CONTROL = "--widen" in sys.argv, "--control" in sys.argv
LINE = b'{"zone": "a.earth.", "add": ["x.a.earth. 60 IN A 10.0.0.1"]}\n'
init("earth", 1, EARTH, {"earth.": "", "a.earth.": ""})
secrets = open("earth/secrets.toml").read()


def allow(zones):
    rights = f'rights = ["update"]\nzones = [{zones}]\n'
    pathlib.Path("earth/secrets.toml").write_text(
        f'{secrets}\n[tokens.dhcp]\nsecret = "{TOKEN}"\n{rights}[[tsig]]\nkey = "hmac-sha256:dhcp.:{SECRET}"\n{rights}'
    )
    time.sleep(4)


allow('"a.earth."' if WIDEN else '"*.earth."')
form("earth")
assert start("earth", EARTH).up
time.sleep(3)
call = http.client.HTTPConnection(EARTH, 8053, timeout=30)


def begin():
    return call.request(
        "POST",
        "/v1/updates",
        LINE[:9],
        {"Authorization": "Bearer " + TOKEN, "Content-Length": len(LINE)},
    )


if WIDEN:
    begin()
    allow('"a.earth.", "*.earth."' if CONTROL else '"*.earth."')
else:
    if not CONTROL:
        config = pathlib.Path("earth/earth-1.toml")
        config.write_text("wrokers = 2\n" + config.read_text())
    allow('"a.earth."')
    begin()
call.send(LINE[9:])
reply = call.getresponse()
done = sp.run(
    ["nsupdate", "-y", f"hmac-sha256:dhcp.:{SECRET}"],
    text=True,
    capture_output=True,
    input=f"server {EARTH}\nzone a.earth.\nadd y.a.earth. 60 A 10.0.0.2\nsend\n",
)
verdict(
    reply.status == 200 and not done.returncode,
    f"HTTP {reply.status} {reply.read().decode().strip()}; nsupdate: {done.stderr.strip().splitlines()[-1:] or 'saved'}",
)
