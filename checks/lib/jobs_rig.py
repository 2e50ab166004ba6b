"""Earth and Mars, one gateway each, with a long link between them, and an "Internet" of BIND behind Unbound that only Earth asks.
A job does a client's lookups at a server, in the client's order, and raises Miss where the client would give up and retry later.
With --control, all of a job's names are asked for at its start, which shows that one round trip is enough for them."""
from link_rig import *
import dns.rdatatype
import ipaddress

AUTH, RESOLVER = "127.0.5.1", "127.0.5.2"
DELAY = 3  # seconds each way
TRIP = 2 * DELAY
ASKED = set()


def internet(zones):
    """Serves `zones`, which maps an apex to its records, under a root of its own."""
    tools("named", "unbound")
    head = (
        "$ORIGIN {0}\n$TTL 300\n@ SOA ns.root. admin.root. 1 3600 600 2419200 300\n@ NS ns.root.\n"
    )
    root = f"ns.root. A {AUTH}\n" + "".join(f"{apex} NS ns.root.\n" for apex in zones)
    body = ""
    for number, (apex, text) in enumerate({".": root, **zones}.items()):
        open(f"internet{number}.db", "w").write(head.format(apex) + text + "\n")
        body += f'zone "{apex}" {{ type primary; file "internet{number}.db"; notify no; check-names ignore; check-integrity no; }};\n'
    named(AUTH, body)
    open("hints", "w").write(f". 3600 NS ns.root.\nns.root. 3600 A {AUTH}\n")
    open("unbound.conf", "w").write(
        f'server:\n interface: {RESOLVER}\n username: ""\n chroot: ""\n directory: "{D}"\n pidfile: ""\n use-syslog: no\n do-ip6: no\n'
        f' do-not-query-localhost: no\n module-config: "iterator"\n root-hints: "{D}/hints"\n qname-minimisation: no\n'
        f'stub-zone:\n name: "."\n stub-addr: {AUTH}\n'
    )
    assert wait(lambda: all(ask(AUTH, apex, "SOA", timeout=0.3).answer for apex in zones), 20), sh(
        "tail named.log"
    )
    bg("unbound -d -c unbound.conf", "unbound.log")
    assert wait(lambda: ask(RESOLVER, ".", "SOA", timeout=0.5).answer, 20), sh("tail unbound.log")


def federation(outside, earth, settings=""):
    """Mars holds no zone of Earth's whole. Returns once a first miss of each kind has been answered."""
    internet(outside | {"warm.example.": "@ A 192.0.2.1"})
    link = Link(EARTH, MARS, DELAY)
    init(
        "earth",
        1,
        EARTH,
        {"earth.": "warm A 192.0.2.1\n"} | earth,
        f"--neighbour mars={link.address(MARS)} --suffix earth.,.",
    )
    init("mars", 4, MARS, {"mars.": ""}, f"--neighbour earth={link.address(EARTH)}")
    text = (
        open("earth/party.toml").read()
        + open("mars/party.toml").read()
        + contact("earth", "mars", DELAY)
    )
    for name, ip in (("earth", EARTH), ("mars", MARS)):
        pathlib.Path(f"{name}/federation.toml").write_text(text)
        config = pathlib.Path(f"{name}/{name}-1.toml")
        config.write_text(
            settings + "\n" + config.read_text().replace("0.0.0.0:8053", f"{ip}:8053")
        )
        form(name)
        assert start(name, ip, 120).up, sh(f"tail {name}.log")
    order(f"resolver add . {RESOLVER}")
    assert wait(
        lambda: all(
            [ask(MARS, name, timeout=1).answer for name in ("warm.earth.", "warm.example.")]
        ),
        90,
    ), sh("tail earth.log mars.log")
    time.sleep(2)


class Miss(Exception):
    pass


def look(name, rtype, server=MARS):
    """The records, as text; none if the name or the type does not exist."""
    ASKED.add(name)
    reply = ask(server, name, rtype)
    if reply.rcode() not in (dns.rcode.NOERROR, dns.rcode.NXDOMAIN):
        raise Miss(f"{name} {rtype}")
    found = [
        r for rrset in reply.answer if rrset.rdtype == dns.rdatatype.from_text(rtype) for r in rrset
    ]
    return sorted(b"".join(r.strings).decode() if rtype == "TXT" else r.to_text() for r in found)


def together(questions, server=MARS):
    """Asks all the questions, as a client does that needs none of the answers for the others."""
    found, missed = [], []
    for name, rtype in questions:
        try:
            found += look(name, rtype, server)
        except Miss as miss:
            missed.append(miss)
    if missed:
        raise missed[0]
    return found


def addresses(hosts, server=MARS):
    return together([(host, rtype) for host in hosts for rtype in ("A", "AAAA")], server)


def spf(domain, ip, server=MARS):
    """RFC 7208's check_host, for ip4, a, mx, include, redirect and all. It stops at the first lookup that fails, as libspf2 and pyspf do."""
    terms = next(
        (text for text in look(domain, "TXT", server) if text.startswith("v=spf1")), ""
    ).split()[1:]
    for term in terms:
        kind, _, value = term.partition(":")
        if kind == "ip4" and ipaddress.ip_address(ip) in ipaddress.ip_network(value):
            return "pass"
        if kind == "a" and ip in look(value or domain, "A", server):
            return "pass"
        if kind == "mx" and any(
            ip in look(mx.split()[1], "A", server) for mx in look(value or domain, "MX", server)
        ):
            return "pass"
        if kind == "include" and spf(value, ip, server) == "pass":
            return "pass"
        if kind[1:] == "all":
            return "fail"
    return next(
        (spf(term[9:], ip, server) for term in terms if term.startswith("redirect=")), "none"
    )


def targets(name, rtype, server=MARS):
    """The last name in each record of an MX, SRV, NAPTR or PTR set."""
    return [record.split()[-1] for record in look(name, rtype, server)]


def trips(job, right, most=12):
    """Tries the job from cold ten times a second. Gives the round trips until it works, and the questions at which it stopped."""
    began, stops = time.monotonic(), []
    while time.monotonic() - began < (most + 1) * TRIP:
        try:
            result = job(MARS)
        except Miss as miss:
            stops += [str(miss)] * (str(miss) not in stops)
            time.sleep(0.1)
            continue
        if result != right:
            return f"wrong answer {result}", stops
        return int((time.monotonic() - began) / TRIP), stops
    return f"over {most}", stops


def judge(jobs):
    """Runs the jobs side by side. Each is a title, a function and its right result; they must share no name."""
    if "--control" in sys.argv:
        assert wait(
            lambda: all([job(EARTH) == right for _, job, right in jobs]), 60
        ), "the jobs fail on Earth"
        for name in list(ASKED):
            ask(MARS, name)
    with ThreadPoolExecutor(len(jobs)) as pool:
        results = list(pool.map(lambda job: trips(*job[1:]), jobs))
    for (title, *_), (count, stops) in zip(jobs, results):
        print(f"{title}: stopped at {', '.join(stops)}")
    verdict(
        all(count in (0, 1) for count, _ in results),
        "round trips: "
        + "; ".join(f"{title} {count}" for (title, *_), (count, _) in zip(jobs, results))
        + " (right: 1 each)",
    )
