"""Input: A gateway logs its lookups as dnstap. A host asks by DNS over HTTPS, as browsers do.
Fault: The lookup is not in the log, and is not counted as dropped. Those by UDP, TCP and TLS are logged.
Right: An entry with the protocol DOH, as dnstap.proto has it. docs/guide/monitoring.md logs "the lookups", with no exception.
Cause: Only UdpWorker and TcpConnection call QueryLog.add, and QueryLog.Transport has no value for HTTPS.
--control asks over TLS.
Run from the root of a checkout. Exits 1 while the fault is there."""
from dnstap_rig import *

logging()
said = sh(f"dig @{EARTH} {'+tls' if CONTROL else '-p 8053 +https'} secret.earth")
assert "NXDOMAIN" in said, said
assert goes_on("plain"), sh("tail earth.log")
logged = is_logged("secret")
verdict(
    logged,
    f"the lookup is {'' if logged else 'not '}in the log, and {dropped():.0f} are counted as dropped",
)
