"""Input: BIND is a secondary, added with `secondary add --key NAME`. The operator changes that key's secret in the secrets file and in BIND,
but does not repeat `secondary add`, as docs/guide/security.md asks. The zone is then updated with the new secret.
Fault: NOTIFY is still signed with the old secret, so BIND rejects it and stays behind until its REFRESH. The gateway does not try again,
logs nothing and raises no alarm; `status` says healthy, and `secondary list` shows the key's name as before.
Right: The secondary has the change within seconds, or an alarm says what to do, as `config-ignored` does for a `[[secondaries]]` table.
Run from the root of a checkout, with BIND installed. Exits 1 while the fault is there. `--control` keeps the secret."""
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


with scratch() as f, lab_up(
    f, {"earth": island("earth.", [write_zone(f, "earth.")], nodes=1)}
) as lab:
    node, at = lab.nodes("earth")[0], free_port()
    algorithm, name, old = lab.endpoints["tsig"].split(":")
    new = old if CONTROL else base64.b64encode(os.urandom(32)).decode()
    need(
        order(lab, "secondary", "add", f"127.0.0.1:{at}", "earth.", "--key", name).returncode == 0,
        "secondary add failed",
    )
    for file in lab.folder.rglob("*secrets.toml"):
        file.write_text(file.read_text().replace(old, new))
    time.sleep(4)
    with bind(
        f,
        at,
        f'key "{name}" {{ algorithm {algorithm}; secret "{new}"; }};\n'
        f'zone "earth." {{ type secondary; primaries port {port(node)} {{ 127.0.0.1 key "{name}"; }}; }};',
    ):

        def serial():
            return lab.serial({"dns": f":{at}"}, "earth.")

        wait_for(lambda: serial() == 1, 20, "BIND's first copy")
        time.sleep(2)
        update = dns.update.UpdateMessage("earth.", keyring=dns.tsig.Key(name, new, algorithm))
        update.add("www", 300, "A", "10.0.0.1")
        need(lab.send(node, update) == 0, "the new secret is not taken for updates")
        told = soon(lambda: serial() == 2, 20)
        rejected = (f / "named.log").read_text().count("BADSIG")
        print(
            f"the secondary is at serial {serial()} of 2, and rejected {rejected} NOTIFY as BADSIG; alarms: {alarms(lab)}"
        )
        sys.exit(0 if told or alarms(lab) else 1)
