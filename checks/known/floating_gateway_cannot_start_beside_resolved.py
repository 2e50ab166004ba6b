"""Input: A machine runs systemd-resolved with its default stub at 127.0.0.53, as Ubuntu does, which docs/guide/deployment.md names.
  The operator makes an island with `init --floating`, as docs/guide/hosts.md advises, forms it and starts a gateway.
Fault: The gateway exits, since its config has `dns = "0.0.0.0:53"` and that port is taken. So does one of a running island after the `sed` in
  that guide. Neither the manual, `init`, `check` nor the error says that resolved is the cause, or what to do.
Right: The gateway runs; or one of those names the stub, so that the operator can turn it off.
Cause (by reading): Keepalived.listening gives the wildcard address, and a gateway takes only one address for DNS.
With --control there are no floating addresses.
Needs root, and systemd-resolved: installed, or unpacked in the folder that RESOLVED_ROOT names (/opt/resolved).
Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from rig import *

places = [
    root + "/lib/systemd/systemd-resolved"
    for root in ("", os.environ.get("RESOLVED_ROOT", "/opt/resolved"))
]
program = next(each for each in places if os.path.exists(each))
must(
    "ip link add eth0 type veth peer name far; ip addr add 10.9.0.1/24 dev eth0; ip link set eth0 up; ip link set far up"
)
os.mkdir("etc")
open("resolv", "w").close()
open("passwd", "w").write(open("/etc/passwd").read() + "systemd-resolve:x:990:990::/:/bin/false\n")
must(
    "mount --bind resolv /etc/resolv.conf; mount --bind passwd /etc/passwd; mount --bind etc /etc/systemd; mount -t tmpfs t /run; mkdir /run/systemd"
)
bg(f"env SYSTEMD_LOG_TARGET=console {program}", "resolved.log")
assert wait(lambda: ask("127.0.0.53", "localhost.", timeout=0.3).answer, 15), open(
    "resolved.log"
).read()

floating = (
    "" if "--control" in sys.argv else "--floating 10.9.0.53,10.9.0.54,10.9.0.55 --interface eth0"
)
said = sh(f"{II} init earth --dir earth --number 1 --host 10.9.0.1,10.9.0.2,10.9.0.3 {floating}")
assert os.path.exists("earth/earth-1.toml"), said
said += sh(f"{II} check earth/earth-1.toml")
form("earth")
node = bg(f"{II} node earth/earth-1.toml", "earth.log")
assert wait(
    lambda: node.poll() is not None or ask("10.9.0.1", "earth.", "SOA", timeout=1), 40
), open("earth.log").read()
time.sleep(2)
if node.poll() is None:
    verdict(True, "the gateway runs beside resolved")
manual = "".join(page.read_text() for page in (PRODUCT.parent.parent / "docs").rglob("*.md"))
told = re.search(
    r"DNSStubListener|systemd-resolved|127\.0\.0\.53", said + open("earth.log").read() + manual
)
verdict(
    told,
    f"the gateway exits with {node.poll()}, and {'the operator is told of' if told else 'nothing speaks of'} resolved: {sh('grep -v INFO earth.log | tail -n 1')}",
)
