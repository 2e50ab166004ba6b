"""Signed zones, validators and a small federation, for the scripts that judge DNSSEC answers."""
import glob
from rig import *

LUNA = "127.0.3.1"
CONTROL = "--control" in sys.argv
NSEC, NSEC3, OPT_OUT = "", "-3 - -H 0", "-3 - -H 0 -A"


def sign(origin, text="", how=NSEC3, number=1):
    """Gives the text of the signed zone. An origin keeps its key from call to call."""
    tools("dnssec-keygen", "dnssec-signzone")
    os.makedirs("keys", exist_ok=True)
    if not glob.glob(f"keys/K{origin}+*.key"):
        must(f"dnssec-keygen -q -K keys -a 13 -f KSK {origin} >/dev/null")
    open("plain.tmp", "w").write(HEAD.format(origin, number) + text)
    must(
        f"dnssec-signzone -q -S -z -K keys -d keys -n 1 -O full {how} -o {origin} -f signed.tmp plain.tmp >/dev/null"
    )
    return open("signed.tmp").read()


def plain(origin, text="", number=1):
    return HEAD.format(origin, number) + text


def ds(origin):
    """The DS record of a zone that has been signed, as a line of a zone file."""
    return (
        " ".join(open(f"keys/dsset-{origin}").read().split()[:6])
        + " "
        + "".join(open(f"keys/dsset-{origin}").read().split()[6:])
        + "\n"
    )


def cut(origin, signed):
    return f"{origin} NS ns.{origin}\nns.{origin} A 192.0.2.53\n" + (ds(origin) if signed else "")


def federation(zones, others={"mars": ""}, delay=0.2, earth_more="", settings={}):
    """Starts Earth with these whole zone files, and its neighbours with their options for init. Gives the processes by name."""
    places = {"earth": (1, EARTH), "luna": (3, LUNA), "mars": (4, MARS)}
    os.makedirs("earth/z")
    for origin, text in zones.items():
        open(f"earth/z/{origin}zone", "w").write(text)
    near = " ".join(f"--neighbour {name}={places[name][1]}:4556" for name in others)
    out = sh(
        f"{II} init earth --dir earth --number 1 --host {EARTH} --zone earth/z {near} {earth_more}"
    )
    assert os.path.exists("earth/earth-1.toml"), out
    plan = ""
    for name, more in others.items():
        init(name, *places[name], {name + ".": ""}, f"--neighbour earth={EARTH}:4556 {more}")
        plan += (
            f'\n[[contacts]]\nfrom="earth"\nto="{name}"\nboth_ways=true\nstart=2020-01-01T00:00:00Z\nend=2020-01-02T00:00:00Z\n'
            f"every_s=86400\nbits_per_s=2000000\ndelay_s={delay}\n"
        )
    names = ["earth", *others]
    text = "".join(open(f"{name}/party.toml").read() for name in names) + plan
    for name in names:
        open(f"{name}/federation.toml", "w").write(text)
        config = pathlib.Path(f"{name}/{name}-1.toml")
        config.write_text(settings.get(name, lambda same: same)(config.read_text()))
        form(name)
    nodes = {name: start(name, places[name][1]) for name in names}
    assert all(node.up for node in nodes.values()), sh("tail *.log")
    return nodes


def unbound(ip, gateway, anchor, more=""):
    """A validating Unbound, set up as the manual says."""
    tools("unbound")
    open(f"unbound-{ip}.conf", "w").write(
        f'server:\n interface: {ip}\n username: ""\n chroot: ""\n directory: "{D}"\n pidfile: ""\n use-syslog: no\n do-ip6: no\n'
        f' do-not-query-localhost: no\n val-log-level: 2\n log-servfail: yes\n module-config: "validator iterator"\n unblock-lan-zones: yes\n'
        f' trust-anchor: "{ds(anchor).strip()}"\n{more}\nforward-zone:\n name: "."\n forward-addr: {gateway}\n'
    )
    process = bg(f"unbound -d -c unbound-{ip}.conf", f"unbound-{ip}.log")
    assert wait(lambda: ask(ip, "localhost.", timeout=0.3).answer, 10), open(
        f"unbound-{ip}.log"
    ).read()
    return process


def bind(ip, options="recursion no; dnssec-validation no;", body=""):
    tools("named")
    sh(f"ip addr add {ip}/32 dev lo")
    os.makedirs(f"bind-{ip}", exist_ok=True)
    open(f"bind-{ip}/named.conf", "w").write(
        f'options {{ directory "{D}/bind-{ip}"; pid-file none; session-keyfile none; listen-on {{ {ip}; }}; listen-on-v6 {{ none; }};\n'
        f"  allow-query {{ any; }}; {options} }};\ncontrols {{ }};\n{body}\n"
    )
    process = bg(f"named -g -n 1 -c {D}/bind-{ip}/named.conf", f"bind-{ip}.log")
    assert wait(
        lambda: sh(f"dig @{ip} +time=1 +tries=1 +short version.bind CH TXT").startswith('"'), 15
    ), open(f"bind-{ip}.log").read()
    return process


def validating_bind(ip, gateways, anchor):
    tag, algorithm, digest_type, digest = ds(anchor).split()[3:]
    return bind(
        ip,
        f"recursion yes; dnssec-validation yes; forward only; forwarders {{ {'; '.join(gateways)}; }};",
        f'trust-anchors {{ {anchor} static-ds {tag} {algorithm} {digest_type} "{digest}"; }};',
    )


def outcome(ip, name, rtype="A", timeout=8):
    """What a validator says: the rcode, and "+ad" if it validated the answer."""
    try:
        reply = ask(ip, name, rtype, timeout=timeout, want_dnssec=True)
    except Exception:
        return "silent"
    return dns.rcode.to_text(reply.rcode()) + ("+ad" if reply.flags & dns.flags.AD else "")


def addresses(ip, name):
    return sorted(
        record.address
        for records in ask(ip, name, timeout=2).answer
        if records.rdtype == 1
        for record in records
    )


def end(process):
    process.kill()
    process.wait()


def slow_link(seconds):
    """Carries bundles between Earth and Mars with a real delay. Gives the edits for the two configs."""
    import queue
    import socket
    import threading

    def carry(ip):
        port, held = socket.socket(type=socket.SOCK_DGRAM), queue.Queue()
        port.bind((ip, 4557))

        def take():
            while True:
                data = port.recv(65535)
                held.put((time.monotonic() + seconds, data))

        def give():
            while True:
                due, data = held.get()
                time.sleep(max(0, due - time.monotonic()))
                port.sendto(data, (ip, 4556))

        for work in (take, give):
            threading.Thread(target=work, daemon=True).start()
        return lambda config: config.replace(f'["{ip}:4556"]', f'["{ip}:4557"]')

    return {"earth": carry(MARS), "mars": carry(EARTH)}
