"""Small federations of real gateways for the scripts that import it, each gateway on a loopback address of its own."""
from rig import *
import json
import urllib.error
import urllib.request
import dns.edns
import dns.rdatatype

CONTROL = "--control" in sys.argv
IPS, NODES = {}, {}


def zone_file(origin, text="", serial=1, name=None):
    path = name or f"{origin}file"
    open(path, "w").write(
        HEAD.format(origin, serial).replace("@ SOA ns admin", "@ SOA ns.invalid. admin.invalid.")
        + text
        + "\n"
    )
    return path


def link(a, b, bits=2000000, delay=0.05):
    return (
        f'\n[[contacts]]\nfrom="{a}"\nto="{b}"\nboth_ways=true\nstart=2020-01-01T00:00:00Z\nend=2120-01-01T00:00:00Z\n'
        f"bits_per_s={bits}\ndelay_s={delay}\n"
    )


def address(name):
    return IPS.setdefault(name, f"127.0.{len(IPS) + 1}.1")


def together(commands):
    running = [
        sp.Popen(each, shell=True, stdout=sp.PIPE, stderr=sp.STDOUT, text=True) for each in commands
    ]
    for each in running:
        out = each.communicate()[0]
        assert each.returncode == 0, out


def init_command(name, number, zones, neighbours, more=""):
    os.makedirs(f"{name}/z")
    for origin, text in zones.items():
        zone_file(origin, text, name=f"{name}/z/{origin}zone")
    near = " ".join(f"--neighbour {each}={address(each)}:4556" for each in neighbours)
    return f"{II} init {name} --dir {name} --number {number} --host {address(name)} --zone {name}/z {near} {more}"


def federation(islands, links=()):
    """Forms and starts islands of one gateway. Each is NAME: (zones, options of init). The first is the authority."""
    for name in islands:
        address(name)

    def near(name):
        return [each[1 - each.index(name)] for each in links if name in each[:2]]

    together(
        init_command(name, number, zones, near(name), more)
        for number, (name, (zones, more)) in enumerate(islands.items(), 1)
    )
    text = "".join(open(f"{name}/party.toml").read() + "\n" for name in islands) + "".join(
        link(*each) for each in links
    )
    for name in islands:
        open(f"{name}/federation.toml", "w").write(text)
    run(*islands)


def run(*names):
    for name in names:
        NODES[name] = bg(f"{II} node {name}/{name}-1.toml --form", f"{name}.log")
    for name in names:
        assert wait(
            lambda: "node" in str(get(name, "/v1/status"))
            and "14" not in look(name, "up.invalid.").codes,
            60,
        ), open(f"{name}.log").read()


def stop(name):
    NODES[name].kill()
    NODES[name].wait()


def attempt(name, words):
    done = sp.run(
        f"{II} {words} --server http://{IPS[name]}:8053 --token-file {name}/operator.token",
        shell=True,
        stdin=sp.DEVNULL,
        capture_output=True,
        text=True,
        timeout=120,
    )
    return done.returncode, done.stdout, done.stderr


def do(name, words):
    code, out, err = attempt(name, words)
    assert code == 0, f"{words} at {name}: {out} {err}"
    return out


def get(name, path, body=None):
    request = urllib.request.Request(
        f"http://{IPS[name]}:8053{path}",
        body,
        {"Authorization": "Bearer " + open(f"{name}/operator.token").read().strip()},
    )
    try:
        reply = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
            request, timeout=60
        )
    except urllib.error.HTTPError as error:
        reply = error
    return json.loads(reply.read())


def update(name, zone, *adds, delete=()):
    reply = get(
        name,
        "/v1/updates",
        (json.dumps({"zone": zone, "add": adds, "delete": delete}) + "\n").encode(),
    )
    assert reply.get("applied") == 1, reply
    return reply["serials"][zone]


def alarms(name):
    return sorted({each["kind"] for each in get(name, "/v1/status")["alarms"]})


def add_site(name, hq="hq", more="", start=True):
    do(
        hq,
        f"site add {name} --out {name} --host {address(name)} --headquarters {IPS[hq]}:4556 --bits-per-s 2000000 --delay-s 0.05 {more}",
    )
    if start:
        run(name)


def give(authority, suffixes):
    """Sets the suffixes in these islands' entries, in one order."""
    text = do(authority, "party export " + " ".join(suffixes))
    for name, listed in suffixes.items():
        text, count = re.subn(
            rf"(\[parties.{name}\]\n(?:.+\n)*?suffixes = ).*",
            lambda m: m[1] + json.dumps(listed),
            text,
        )
        assert count == 1, text
    open("party.toml", "w").write(text)
    do(authority, "party add party.toml")


def cut(name, other=None):
    """Drops every bundle between an island and another, or all others, until mend()."""
    far = IPS[other] if other else "127.0.0.0/8"
    must(
        f"nft add table ip cut_{name}; nft add chain ip cut_{name} c '{{ type filter hook input priority 0; }}'\n"
        f"nft add rule ip cut_{name} c ip saddr {far} ip daddr {IPS[name]} udp dport 4556 drop\n"
        f"nft add rule ip cut_{name} c ip saddr {IPS[name]} ip daddr {far} udp dport 4556 drop"
    )


def mend(name):
    must(f"nft delete table ip cut_{name}")


class Seen:
    """What a host is told. `kind` is a response code, or `pending` for a ticket."""

    def __init__(self, reply):
        notes = {
            str(int(o.code)): o.text or ""
            for o in reply.options
            if isinstance(o, dns.edns.EDEOption)
        }
        self.codes = set(notes)
        self.kind = (
            "pending" if "pending" in notes.get("22", "") else dns.rcode.to_text(reply.rcode())
        )
        self.values = sorted(
            r.to_text() for s in reply.answer for r in s if s.rdtype != dns.rdatatype.SOA
        )
        self.serials = {
            s.name.to_text(): s[0].serial
            for s in reply.answer + reply.authority + reply.additional
            if s.rdtype == dns.rdatatype.SOA
        }

    def __repr__(self):
        return " ".join(
            [
                self.kind,
                *self.values,
                *(f"({zone} {serial})" for zone, serial in self.serials.items()),
            ]
            + ["stale"] * bool(self.codes & {"3", "19"})
        )


def look(name, asked, rtype="A"):
    return Seen(ask(IPS[name], asked, rtype, timeout=2))


def settled(name, asked, rtype="A", seconds=15):
    """The first reply that is no ticket, or the last ticket."""
    wait(lambda: look(name, asked, rtype).kind != "pending", seconds)
    return look(name, asked, rtype)
