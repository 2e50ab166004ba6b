"""Input: Earth follows shop.earth. at BIND, up to serial 3. BIND is put back to serial 1, and other updates take it to 4. No check comes in between.
Fault: Earth takes the step from 3 to 4, and keeps the lost records until the zone is next compared whole.
Right: It has the primary's records after that check.
Cause: Nothing compared the primary's earlier steps with those that the zone had taken.
With --level, BIND stops at serial 3, and `primary-behind` must be raised.
Run from the root of a checkout, with BIND installed. Exits 1 while the fault is there."""
from known_rig import *

ZONE, PRIMARY, LEVEL = "shop.earth.", "127.0.9.1", "--level" in sys.argv


def start(life):
    return bind(PRIMARY, {ZONE: zone_file(ZONE, "", 1, life + ".db")})


def add(*hosts):
    for host in hosts:
        edit(PRIMARY, ZONE, "add", host, 300, "A", "192.0.2.1")
    notify("earth", ZONE, PRIMARY)


def present():
    hosts = ("lost2", "lost3", "new2", "new3", "new4")
    return [host for host in hosts if look("earth", f"{host}.{ZONE}").values]


server = start("first")
federation({"earth": ({"earth.": ""}, "")}, [])
do("earth", f"primary add {ZONE} {PRIMARY}")
add("lost2", "lost3")
assert wait(lambda: serial(IPS["earth"], ZONE) == 3)
time.sleep(2)
server.kill()
server.wait()
start("second")
if LEVEL:
    add("new2", "new3")
    right = wait(lambda: "primary-behind" in alarms("earth"), 10)
else:
    add("new2", "new3", "new4")
    right = wait(lambda: present() == ["new2", "new3", "new4"], 10)
verdict(right, f"Earth has {present()}; alarms: {alarms('earth')}")
