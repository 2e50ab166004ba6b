"""Input: Earth follows a zone of 280 MB at BIND, far below the 4 GiB that a transfer may have. In one serial the primary replaces every record, as a
re-signing with a new key does (a signed zone gets there at about 1.1 million names; so does a new $TTL for 4 million records). Then it changes one address.
Fault: Earth raises `transfer-failed` ("a transaction may hold at most 8000000 edits, and 512 MiB") and stays at serial 1. Every later check compares the
primary with that old version, so no later serial, however small, ever comes to Earth or any island. Each retry transfers the whole zone again.
Right: Earth comes to the primary's serial, with no order. The gateway has the memory, and takes the same version as a first copy.
Promises: X1 (a followed zone has its primary's records and serials), L12 (an AXFR may take 4 GiB), B14.
Cause: `Check.adopt` turns a whole copy into one transaction (`stage`), which `Steps.checkSize` refuses; `NextVersion.count` refuses the IXFR alike.
Nothing falls back to `install`, or cuts the step.
With --control the serial replaces 4,000 of the 4,800 records, which is just under the limit.
Run from the root of a checkout. Exits 1 while the fault is there. It takes about four minutes."""
import json

from rig import *

CONTROL = "--control" in sys.argv


def alarms():
    return [each["kind"] for each in json.loads(order("status --json"))["alarms"]]


def write(version):
    with open("p.zone", "w") as file:
        file.write(
            HEAD.format("big.earth.", version).replace("3600 600", "30 10")
            + f"www A 192.0.2.{version}\n"
        )
        for i in range(4800):
            turn = 1 if version == 1 or (CONTROL and i >= 4000) else 2
            file.write(f"k{i} TXT " + f'"{turn}-{i}{"x" * 240}" ' * 240 + "\n")


write(1)
primary = named(
    "127.0.9.1",
    'zone "big.earth" { type primary; file "p.zone"; allow-transfer { any; }; notify explicit; notify-source 127.0.9.1; also-notify { 127.0.1.1; }; };',
)
os.environ["INTERISLAND_JAVA_OPTIONS"] = "-XX:MaxRAM=4096m"
one()
assert wait(lambda: serial("127.0.9.1", "big.earth.") == 1, 120)
print(order("primary add big.earth. 127.0.9.1"))
assert wait(lambda: serial(EARTH, "big.earth.") == 1, 120), sh("tail earth.log")
for version in 2, 3:
    write(version)
    primary.send_signal(signal.SIGHUP)
    assert wait(lambda: serial("127.0.9.1", "big.earth.") == version, 120)
    wait(
        lambda: time.sleep(1)
        or serial(EARTH, "big.earth.") == version
        or (version == 2 and "transfer-failed" in str(alarms())),
        150,
    )
    print(
        f"the primary has serial {version}, and Earth",
        serial(EARTH, "big.earth."),
        alarms(),
    )
verdict(
    serial(EARTH, "big.earth.") == 3,
    f"the primary has serial 3, and Earth {serial(EARTH, 'big.earth.')}; alarms: {alarms()}",
)
