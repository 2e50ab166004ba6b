"""Input: a config with two [[secondaries]] tables for one address, each with its own zone (no_key), then `check` and `form`.
Fault: none. Both commands accept the file, the last table silently replaces the first, and no alarm is raised. The first zone's transfers are REFUSED and it gets no NOTIFY.
Right result: both zones are fed, or the file is refused (as a zone named twice under [[primaries]] is), or an alarm says that a table is ignored.
Promise: X19, X5; configuration.md, "`form` also reads these tables".
Cause: ExistingDns.read has no check for a repeated address, Secondaries.add is keyed by address, and SettingsFile.formed notes both tables as agreeing with the island.
--control: one table with both zones."""
from clients_rig import *

SECONDARY = "127.0.0.1"
init("earth", 1, EARTH, {"earth.": "", "a.earth.": "", "b.earth.": ""})
tables = ['"a.earth.", "b.earth."'] if "--control" in sys.argv else ['"a.earth."', '"b.earth."']
with open("earth/earth-1.toml", "a") as config:
    for zones in tables:
        config.write(
            f'\n[[secondaries]]\naddress = "{SECONDARY}:23053"\nzones = [{zones}]\nno_key = true\n'
        )
listener = socket.socket(type=socket.SOCK_DGRAM)
listener.bind((SECONDARY, 23053))
listener.settimeout(3)
if sp.run(f"{II} check earth/earth-1.toml", shell=True).returncode:
    verdict(True, "the config is refused")
form("earth")
assert start("earth", EARTH).up
notified, end = set(), time.monotonic() + 8
while time.monotonic() < end:
    try:
        data, sender = listener.recvfrom(2000)
    except TimeoutError:
        continue
    query = dns.message.from_wire(data)
    notified.add(str(query.question[0].name))
    listener.sendto(dns.message.make_response(query).to_wire(), sender)
codes = {
    zone: dns.rcode.to_text(
        dns.query.tcp(dns.message.make_query(zone, "AXFR"), EARTH, 5, source=SECONDARY).rcode()
    )
    for zone in ("a.earth.", "b.earth.")
}
alarms = get(EARTH, "/v1/status")["alarms"]
verdict(
    alarms or (set(codes.values()) == {"NOERROR"} and len(notified) == 2),
    f"AXFR {codes}, notified {sorted(notified)}, alarms {alarms}",
)
