"""Input: A gateway is on two links, and each has a host with the address fe80::2. One host gets a ticket, and the other reads its inbox.
Fault: It gets the first host's answer.
Right: It does not. With one link, or with the header Requester, the first host still reads its own.
Run from the root of a checkout. Exits 1 while the fault is there."""
from rig import *
from clients_rig import Resolver, RESOLVER


def add_link(name):
    must(
        f"ip netns add {name}; ip link add {name} type veth peer name eth0 netns {name};"
        f" ip addr add fe80::1/64 dev {name} nodad; ip link set {name} up;"
        f" ip -n {name} link set eth0 addrgenmode none; ip -n {name} addr add fe80::2/64 dev eth0 nodad;"
        f" ip -n {name} link set eth0 up"
    )


def call(link, path, more=""):
    return sh(f"ip netns exec {link} curl -sg -m 10 {more} 'http://[fe80::1%25eth0]:8053{path}'")


def gets_answer(name, more=""):
    call("lab", f"/v1/lookup?name={name}", more)
    return wait(lambda: name in call("lab", "/v1/inbox", more), 20)


tools("curl")
must("mount -t tmpfs none /run")
add_link("lab")
resolver = Resolver(ttl=300)
init("earth", 1, EARTH, {"earth.": ""}, "--suffix earth.,example.")
must("""sed -i -E 's|^http = .*|http = "[::]:8053"|' earth/earth-1.toml""")
form("earth")
assert start("earth", EARTH).up
order(f"resolver add example. {RESOLVER}")
assert gets_answer("one.example."), "a host on the only link cannot read its inbox"
add_link("dome")
assert gets_answer("two.example.", "-H 'Requester: a secret'"), "the header does not help"
other = call("dome", "/v1/inbox")
verdict("one.example." not in other, f"the other link's host gets {other}")
