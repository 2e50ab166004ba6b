"""Input: Two islands of two gateways stand on one network, such as a live one and one for trials. Each is made with `init --floating`, with an
  address of its own, and each machine runs keepalived with the file that `init` wrote. Nothing fails.
Fault: Both get VRRP router ID 53, whatever their numbers and addresses. The other island's adverts keep making each backup claim its address,
  several times a second. Some lookups are lost, and keepalived logs hundreds of lines a second. Neither the manual nor the file speaks of
  that ID, `init` has no option for it, and no alarm is raised.
Right: Each address stays with one gateway; or the manual or `init` says that the ID must differ.
Cause (by reading): Keepalived.instance numbers the routers from the constant FIRST_ROUTER.
With --control the second island's ID is edited.
Needs root and keepalived. Run from the root of a checkout. Exits 1 while the fault is there."""
import glob
from core_rig import *

tools("keepalived")
ISLANDS, said = {"earth": (1, (1, 2), 51), "mars": (4, (3, 4), 61)}, sh(f"{II} init --help")
for name, (number, machines, floating) in ISLANDS.items():
    said += sh(
        f"{II} init {name} --dir {name} --number {number} --host {','.join(map(address, machines))} --floating {address(floating)} --interface eth0"
    )
    epoch = re.search(r"--epoch [0-9]+", sh(f"{II} form {name}/{name}-1.toml"))[0]
    must(f"{II} form {name}/{name}-2.toml {epoch} >/dev/null")
    for member, i in enumerate(machines, 1):
        must(
            f"ip netns add m{i}; ip link add v{i} type veth peer name eth0 netns m{i}; ip link set v{i} master br0 up;"
            f"ip -n m{i} addr add {address(i)}/24 dev eth0; ip -n m{i} link set eth0 up; ip -n m{i} link set lo up"
        )
        bg(f"nsenter --net=/run/netns/m{i} {II} node {name}/{name}-{member}.toml", f"{i}.log")
if "--control" in sys.argv:
    must("sed -i -E 's/virtual_router_id .*/virtual_router_id 201/' mars/*.keepalived.conf")


def answers(ip, name):
    return isinstance(serial(ip, name + "."), int)


assert wait(
    lambda: all(answers(address(i), name) for name, each in ISLANDS.items() for i in each[1]), 70
), sh("tail ?.log")
os.chmod(D, 0o755)
for name, (_, machines, _) in ISLANDS.items():
    for member, i in enumerate(machines, 1):
        bg(
            f"nsenter --net=/run/netns/m{i} keepalived -nlP -f {D}/{name}/{name}-{member}.keepalived.conf -p {D}/{i}.pid -r {D}/{i}.vrrp",
            f"{i}.keeper",
        )
assert wait(lambda: all(answers(address(each[2]), name) for name, each in ISLANDS.items()), 30), sh(
    "tail ?.keeper"
)
time.sleep(8)


def logged(words):
    return sum(open(file).read().count(words) for file in glob.glob("?.keeper"))


before, asked, lost, end = logged("Entering MASTER"), 0, 0, time.monotonic() + 20
while time.monotonic() < end:
    for name, each in ISLANDS.items():
        asked += 1
        try:
            lost += ask(address(each[2]), name + ".", "SOA", timeout=0.2).rcode() != 0
        except Exception:
            lost += 1
    time.sleep(0.01)
claims, foreign = logged("Entering MASTER") - before, logged("not present in MASTER advert")
manual = "".join(page.read_text() for page in (PRODUCT.parent.parent / "docs").rglob("*.md"))
told = re.search(r"(?i)router[ _-]id|\bVRID\b", said + manual)
# Busy cores can move an address too, so the claims count only if the islands heard each other.
verdict(
    told or not foreign or claims < 5,
    f"in 20 quiet seconds a backup claimed an address {claims} times, and {lost} of {asked} lookups failed; "
    f"keepalived has rejected {foreign} of the other island's adverts",
)
