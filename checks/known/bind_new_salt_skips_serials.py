"""Input: An island follows a zone that BIND signs with NSEC3. Between two checks it is reloaded eight times, each with an edited
file and a policy that needs a new salt. Then BIND's NOTIFY comes.
Fault: The gateway refuses the IXFR ("has more than one NSEC3PARAM record") and takes an AXFR, so all those serials become one.
Right: The island has each of the primary's serials, as it has when Knot changes its salt.
Promise: X1. Cause: BIND can publish the new NSEC3PARAM one serial before it withdraws the old. IxfrAdmission.add judges every serial
by Admission.check, which allows only one.
With --control the salt stays. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
import socket
from lab import *
import dns.opcode

ZONE = "signed.earth."


def order(*words):
    return subprocess.run(
        [PRODUCT, *map(str, words), "--dir", lab.folder, "--island", "earth"],
        capture_output=True,
        text=True,
        timeout=60,
    )


def configure(salt):
    (f / "named.conf").write_text(
        f'options {{ directory "{f}"; pid-file none; session-keyfile none; listen-on port {at} {{ 127.0.0.1; }}; listen-on-v6 {{ none; }};\n'
        "  recursion no; dnssec-validation no; notify no; allow-transfer { any; }; ixfr-from-differences yes; max-ixfr-ratio unlimited; };\ncontrols { };\n"
        f"dnssec-policy p {{ keys {{ csk lifetime unlimited algorithm 13; }}; nsec3param iterations 0 optout no salt-length {salt}; }};\n"
        f'zone "{ZONE}" {{ type primary; file "{ZONE}zone"; dnssec-policy p; inline-signing yes; }};\n'
    )


with scratch() as f, lab_up(
    f, {"earth": island("earth.", [write_zone(f, "earth.")], nodes=1)}
) as lab:
    with socket.create_server(("127.0.0.1", 0)) as probe:
        at = probe.getsockname()[1]
    node, primary = lab.nodes("earth")[0], {"dns": f":{at}"}
    write_zone(f, ZONE, *[f"h{number} A 10.0.0.2" for number in range(30)])
    configure(4)
    server = subprocess.Popen(
        ["named", "-g", "-n", "1", "-c", f / "named.conf"],
        stdout=(f / "named.log").open("w"),
        stderr=subprocess.STDOUT,
    )
    try:
        wait_for(
            lambda: values(lab.ask(primary, ZONE, "NSEC3PARAM")),
            30,
            "no verdict: BIND signs the zone",
        )
        time.sleep(3)
        need(
            order("primary", "add", ZONE, f"127.0.0.1:{at}").returncode == 0,
            "no verdict: primary add failed",
        )
        first = lab.serial(node, ZONE)
        for step in range(2, 10):
            configure(4 if "--control" in sys.argv else 3 + step)
            write_zone(
                f,
                ZONE,
                *[f"h{number} A 10.0.0.{step}" for number in range(12)],
                f"x{step} A 10.0.1.1",
                serial=step,
            )
            server.send_signal(signal.SIGHUP)
            time.sleep(2)
        last = lab.serial(primary, ZONE)
        theirs = {
            rrset[0].serial
            for message in dns.query.xfr("127.0.0.1", ZONE, "IXFR", port=at, serial=first)
            for rrset in message.answer
            if rrset.rdtype == dns.rdatatype.SOA
        } - {first}
        notify = dns.message.make_query(ZONE, "SOA", flags=0x0400)
        notify.set_opcode(dns.opcode.NOTIFY)
        dns.query.udp(notify, "127.0.0.1", 5, port(node))
        wait_for(lambda: lab.serial(node, ZONE) == last, 20, "no verdict: the island follows")
        kept = json.loads(order("history", ZONE, "--json").stdout)["kept"]
        print(
            *[
                line
                for log in lab.folder.rglob("*.log")
                for line in log.read_text(errors="replace").splitlines()
                if "IXFR of" in line
            ],
            sep="\n",
        )
        need(
            kept >= len(theirs), f"the primary's {len(theirs)} serials became {kept} on the island"
        )
        print(f"the island has all {len(theirs)} serials")
    finally:
        server.terminate()
        server.wait()
