"""Input: Three gateways of 0.5.0 use peer certificates of the operator's own, from an authority that signs for this island alone, as the
manual of 0.5.0 asks ("names in certificates are not checked"). They name the hosts (gw1.site.example), and [members] has IP addresses.
The new package is installed on one gateway at a time. `check` passes, and each gateway is healthy with no alarm before the next is begun.
Fault: Seconds after the last one, the island switches by itself, for good. The new program refuses every peer's certificate, so all three
refuse every lookup and update until the certificates or `trusted` are changed. The earlier package can no longer be installed.
Right: The island goes on answering: the switch is held under an alarm, or the certificates are still taken.
Promises: R10, B15, A6, and deployment.md ("Then take a backup, and you are done").
--control gives the certificates the gateways' names.
Run as root from the root of a checkout. Exits 1 while the fault is there."""
from packages_rig import *

ALL = 1, 2, 3
package(OLD)
earth = Island(3, {"earth.": ""})
KEY = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 30"
must(f"openssl req -x509 {KEY} -subj /CN=earth-authority -keyout ca.key -out ca.pem 2>/dev/null")
secrets = open("earth/secrets.toml").read()
for i in ALL:
    name = f"earth-{i}" if CONTROL else f"gw{i}.site.example"
    must(
        f"openssl req -x509 {KEY} -CA ca.pem -CAkey ca.key -subj /CN={name} -addext subjectAltName=DNS:{name}"
        f" -addext basicConstraints=CA:FALSE -keyout {i}.key -out {i}.pem 2>/dev/null"
    )
    own = "".join(
        f'{key} = """\n{open(file).read()}"""\n'
        for key, file in (("certificate", f"{i}.pem"), ("key", f"{i}.key"), ("trusted", "ca.pem"))
    )
    text, count = re.subn(
        r'''(?s)(\[peer_tls\].*?)certificate = ("""|\'\'\').*?\2\s*key = \2.*?\2\n''',
        lambda m: m[1] + own,
        secrets,
    )
    assert count == 1
    open(f"earth/secrets-{i}.toml", "w").write(text)
    must(
        f"chmod 600 earth/secrets-{i}.toml; sed -i s/secrets.toml/secrets-{i}.toml/ earth/earth-{i}.toml"
    )
earth.start(*ALL)
assert earth.well(*ALL, seconds=120), sh("tail earth-?.log")
print("0.5.0:", show(earth))

package(NEW)
for i in ALL:
    print(
        "check:", sh(f"{NEW} check earth/earth-{i}.toml; echo exit $?").replace("\n", " | ")[-300:]
    )
    earth.kill(i, how=signal.SIGTERM)
    earth.start(i)
    assert i == 3 or earth.well(*ALL), sh("tail earth-?.log")
    print(f"installed on {i}:", show(earth))
wait(lambda: all(earth.status(i)["version"].startswith("0.8") for i in ALL), 100)
right = earth.well(*ALL, seconds=30)
print(sh("grep -h 'certificate' earth-?.log | tail -n 2"))
print("held:", right, show(earth))
listed = "".join(open(f"{i}.pem").read() for i in ALL)
for i in ALL:
    text = open(f"earth/secrets-{i}.toml").read()
    open(f"earth/secrets-{i}.toml", "w").write(
        text.replace('trusted = """\n', 'trusted = """\n' + listed)
    )
switched = wait(lambda: all(earth.status(i)["version"].startswith("0.8") for i in ALL), 100)
verdict(right and switched and earth.well(*ALL), f"after the upgrade: {show(earth)}")
