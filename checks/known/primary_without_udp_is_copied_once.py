"""Input: A primary that is reached by TCP alone, as through a tunnel or a firewall that drops UDP. Its zone has a REFRESH of 2 s, and changes.
Fault: `primary add` succeeds, as the first copy is by TCP. Every later check asks for the SOA by UDP only, so no change ever arrives.
Right: The island has serial 2. BIND asks again by TCP, and Knot and NSD use TCP from the start.
Run from the root of a checkout, with BIND installed. Exits 1 while the fault is there. `--control` lets UDP through."""
import sys
import socket
import threading
from lab import *

CONTROL = "--control" in sys.argv


def order(lab, *words):
    return subprocess.run(
        [PRODUCT, *map(str, words), "--dir", lab.folder, "--island", "earth"],
        capture_output=True,
        text=True,
        timeout=60,
    )


def alarms(lab):
    return [
        f"{each['kind']}: {each['cause']}"
        for each in http(lab.nodes("earth")[0]["http"] + "/v1/status")[1]["alarms"]
    ]


def soon(check, seconds):
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        with suppress(*NO_REPLY):
            if check():
                return True
        time.sleep(0.2)
    return False


def free_port():
    while True:
        with socket.socket() as tcp, socket.socket(type=socket.SOCK_DGRAM) as udp, suppress(
            OSError
        ):
            tcp.bind(("127.0.0.1", 0))
            udp.bind(tcp.getsockname())
            return tcp.getsockname()[1]


@contextmanager
def bind(f, at, body):
    (f / "named.conf").write_text(
        f'options {{ directory "{f}"; pid-file none; session-keyfile none; listen-on port {at} {{ 127.0.0.1; }}; listen-on-v6 {{ none; }};\n'
        f"  recursion no; dnssec-validation no; notify no; }};\ncontrols {{ }};\n{body}\n"
    )
    log = f / "named.log"
    server = subprocess.Popen(
        ["named", "-g", "-n", "1", "-c", f / "named.conf"],
        stdout=log.open("w"),
        stderr=subprocess.STDOUT,
    )
    try:
        wait_for(lambda: " running\n" in log.read_text(), 20, "BIND's start")
        yield
    finally:
        server.terminate()
        server.wait()


def follow_a_change(lab, at, address):
    """Gives the verdict on whether a change at the primary reaches the island."""
    node = lab.nodes("earth")[0]
    print(order(lab, "primary", "add", "shop.earth.", address).stdout, end="")
    wait_for(lambda: lab.serial(node, "shop.earth.") == 1, 10, "the first copy")
    update = dns.update.UpdateMessage("shop.earth.")
    update.add("www", 300, "A", "10.0.0.1")
    need(lab.send({"dns": f":{at}"}, update) == 0, "BIND refused the update")
    followed = soon(lambda: lab.serial(node, "shop.earth.") == 2, 40)
    print(
        f"the island is at serial {lab.serial(node, 'shop.earth.')} and its primary at 2; alarms: {[each[:70] for each in alarms(lab)]}"
    )
    sys.exit(0 if followed else 1)


def tunnel(target):
    """Passes TCP on to a port and swallows UDP. Gives its own port."""
    at = free_port()
    listener, udp = socket.create_server(("127.0.0.1", at)), socket.socket(type=socket.SOCK_DGRAM)
    udp.bind(("127.0.0.1", at))

    def start(work, *args):
        return threading.Thread(target=work, args=args, daemon=True).start()

    def copy(source, sink):
        with suppress(OSError):
            while data := source.recv(65536):
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)

    def streams():
        while True:
            near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", target))
            start(copy, near, far)
            start(copy, far, near)

    def datagrams():
        while True:
            wire, client = udp.recvfrom(4096)
            if CONTROL:
                udp.sendto(
                    dns.query.udp(dns.message.from_wire(wire), "127.0.0.1", 2, target).to_wire(),
                    client,
                )

    start(streams)
    start(datagrams)
    return at


with scratch() as f, lab_up(
    f, {"earth": island("earth.", [write_zone(f, "earth.")], nodes=1)}
) as lab:
    zone = Path(write_zone(f, "shop.earth."))
    zone.write_text(zone.read_text().replace(" 3600 600 ", " 2 2 "))
    at = free_port()
    with bind(
        f,
        at,
        f'zone "shop.earth." {{ type primary; file "{zone}"; allow-transfer {{ any; }}; allow-update {{ any; }}; }};',
    ):
        follow_a_change(lab, at, f"127.0.0.1:{tunnel(at)}")
