"""Input: A zone follows a primary with a TSIG key. `primary add` is repeated to change the key, with a secret that the primary does not have.
Fault: The command says that the zone follows the primary and exits 0, without waiting for a check. Every check then fails with BADSIG.
Right: It waits for the first check, as its help says, and exits 1 with the cause, as it does for a zone that is new.
Run from the root of a checkout, with BIND installed. Exits 1 while the fault is there. `--control` gives the right secret."""
import sys
import base64
import socket
from lab import *

CONTROL = "--control" in sys.argv


def order(lab, *words):
    return subprocess.run(
        [PRODUCT, *map(str, words), "--dir", lab.folder, "--island", "earth"],
        capture_output=True,
        text=True,
        timeout=60,
    )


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


with scratch() as f, lab_up(
    f, {"earth": island("earth.", [write_zone(f, "earth.")], nodes=1)}
) as lab:
    at, secret, key = free_port(), base64.b64encode(os.urandom(32)).decode(), f / "gateway.key"

    def add():
        return order(lab, "primary", "add", "shop.earth.", f"127.0.0.1:{at}", "--key-file", key)

    def row():
        return json.loads(order(lab, "primary", "list", "--json").stdout)["zones"][0]

    with bind(
        f,
        at,
        f'key "gateway" {{ algorithm hmac-sha256; secret "{secret}"; }};\n'
        f'zone "shop.earth." {{ type primary; file "{write_zone(f, "shop.earth.")}"; allow-transfer {{ key gateway; }}; }};',
    ):
        key.write_text(f"hmac-sha256:gateway:{secret}\n")
        need(
            add().returncode == 0 and row()["key"] == "gateway.",
            "the zone is not followed with its key",
        )
        if not CONTROL:
            key.write_text(f"hmac-sha256:gateway:{base64.b64encode(os.urandom(32)).decode()}\n")
        done = add()
        print(done.stdout, end="")
        time.sleep(4)
        trouble = row().get("trouble")
        print(f"primary add exits {done.returncode}; the zone's trouble is then: {trouble}")
        sys.exit(0 if (done.returncode == 0) == CONTROL and not (CONTROL and trouble) else 1)
