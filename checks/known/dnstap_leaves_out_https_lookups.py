"""Input: A gateway has `dnstap = "FILE"` and `[http_tls]`. One host looks a name up by UDP, and another by DNS over HTTPS, as browsers do.
Fault: Only the first is in the log, and interisland_dnstap_dropped_total stays 0. So the log cannot tell which hosts were given a record.
Right: Both lookups are logged. The manual names no exception.
Cause (by reading): Only UdpWorker and TcpConnection call QueryLog.add. DnsQueryRoutes.answer does not, nor does LookupRoutes.lookup.
With --control the second host uses DNS over TLS.
Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from rig import *

tools("kdig", "openssl")
init("earth", 1, EARTH, {"earth.": "first A 192.0.2.1\nsecond A 192.0.2.2\n"})
must(
    "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 90 -subj /CN=earth -keyout key.pem -out chain.pem 2>/dev/null"
)
config = pathlib.Path("earth/earth-1.toml")
config.write_text(
    f'dnstap = "{D}/lookups"\ndns_tls = "{EARTH}:853"\n{config.read_text()}\n[http_tls]\ncertificate = "{D}/chain.pem"\nkey = "{D}/key.pem"\n'
)
form("earth")
assert start("earth", EARTH).up, sh("tail earth.log")
way = "+tls" if "--control" in sys.argv else "-p 8053 +https"
assert wait(lambda: "192.0.2.2" in sh(f"kdig @{EARTH} {way} second.earth. +short"), 20), sh(
    f"kdig @{EARTH} {way} second.earth."
)
assert ask(EARTH, "first.earth.").answer
assert wait(lambda: "192.0.2.1" in sh("kdig -G lookups"), 10), "nothing is logged"
logged = wait(lambda: "192.0.2.2" in sh("kdig -G lookups"), 5)
verdict(
    logged,
    f"the lookup by UDP is logged, and the one by `kdig {way}` is {'too' if logged else 'not'}",
)
