"""Input: Three gateways of 0.4.0 have signed certificates that name no member. The new package refuses to start on each. The operator follows
deployment.md ("A gateway whose certificate names no member does not start until you replace it, or add it to `trusted`. Do that on every gateway"):
on each he adds that gateway's certificate to its `trusted`. All start, are healthy, and `check` has no warning. He runs `upgrade`.
Fault: The island switches for good, the gateways refuse each other's certificates, and every lookup and update is refused.
Right: The start or the order is refused, or the island goes on answering.
Promises: R10, B15, A6, V2.
Cause: PeerCredentials.fault holds a gateway's certificate against its own `trusted` and [members]; what counts is its peers'. The last 0.4 judges no peer.
--control lists all three certificates on each gateway.
Run as root from the root of a checkout. Exits 1 while the fault is there."""
import os
import subprocess

if "FIRST" not in os.environ:
    os.environ["FIRST"] = (
        subprocess.check_output(["bin/release", "c1116320"], text=True).strip() + "/bin/interisland"
    )
from upgrade_rig import *

ALL = 1, 2, 3
rig.II = core_rig.II = os.environ["FIRST"]
earth = Island(3, {"earth.": ""})
KEY = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 30"
must(f"openssl req -x509 {KEY} -subj /CN=earth-authority -keyout ca.key -out ca.pem 2>/dev/null")
secrets = open("earth/secrets.toml").read()


def write(i, *trusted):
    own = "".join(
        f'{key} = """\n{"".join(open(file).read() for file in files)}"""\n'
        for key, files in (
            ("certificate", [f"{i}.pem"]),
            ("key", [f"{i}.key"]),
            ("trusted", [f"{each}.pem" for each in trusted]),
        )
    )
    text, count = re.subn(
        r'''(?s)(\[peer_tls\].*?)certificate = ("""|\'\'\').*?\2\s*key = \2.*?\2\n''',
        lambda m: m[1] + own,
        secrets,
    )
    assert count == 1
    open(f"earth/secrets-{i}.toml", "w").write(text)


for i in ALL:
    must(
        f"openssl req -x509 {KEY} -CA ca.pem -CAkey ca.key -subj /CN=gw{i}.site.example -addext basicConstraints=CA:FALSE -keyout {i}.key -out {i}.pem 2>/dev/null"
    )
    write(i, "ca")
    must(
        f"chmod 600 earth/secrets-{i}.toml; sed -i s/secrets.toml/secrets-{i}.toml/ earth/earth-{i}.toml"
    )
earth.start(*ALL)
assert earth.well(*ALL, seconds=120), sh("tail earth-?.log")
rig.II = core_rig.II = NEW
for i in ALL:
    earth.kill(i, how=signal.SIGTERM)
    earth.start(i)
    say("exit", earth.processes[i].wait(60), sh(f"tail -n 1 earth-{i}.log"))
    write(i, "ca", *(ALL if CONTROL else (i,)))
    say("check warns:", "certificate" in sh(f"{NEW} check earth/earth-{i}.toml"))
    earth.start(i)
    if not earth.well(*ALL):
        verdict(
            not CONTROL and earth.processes[i].poll() is not None,
            "the gateway still does not start",
        )
assert wait(lambda: all("awaits-upgrade" in earth.alarms(i) for i in ALL))
say(earth.order(1, "upgrade", seconds=40))
wait(lambda: all(earth.status(i)["version"].startswith("0.8") for i in ALL), 40)
right = earth.well(*ALL, seconds=30)
print(sh("grep -h certificate earth-?.log | tail -n 1"))
verdict(
    right,
    f"after `upgrade`: { {i: (earth.status(i).get('version'), serial(address(i), 'earth.'), earth.alarms(i)) for i in ALL} }",
)
