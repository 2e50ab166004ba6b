"""Input: A gateway with four workers has `xdp_interface` on an interface with four receive queues and one transmit queue, as `ethtool -L eth0 rx 4 tx 1` gives.
  Hosts ask quickly enough for all workers to run. No more than 1,000 queries are under way, so nothing overflows.
Fault: Each worker sends its replies by the socket of one receive queue. Linux binds an AF_XDP socket to a queue that exists only for receiving,
  and then sends nothing from it, with no error. So the first 1,024 replies of each such worker are lost, after every start.
Right: Queries are answered. Under 500 may be lost to a busy machine.
Promises: B15, A6; docs/guide/af-xdp.md.
Cause: Intake.sendReplies picks among the queues that XdpPort.countQueues counted, which are the receive queues.
Run from the root of a checkout, as root. Exits 1 while the fault is there. `--control` gives the interface four transmit queues."""
import sys

from rig import *

tools("nsenter", "dnsperf")
host = sp.Popen(["unshare", "-n", "sleep", "600"]).pid
assert wait(lambda: os.readlink(f"/proc/{host}/ns/net") != os.readlink("/proc/self/ns/net"), 5)
HOST = f"nsenter -t {host} -n"
must(
    f"""ip link add near numrxqueues 4 numtxqueues {4 if "--control" in sys.argv else 1} type veth peer far numrxqueues 4 numtxqueues 4 netns {host}
  ip address add 10.9.0.1/24 dev near; ip link set near up
  {HOST} sh -ec 'ip address add 10.9.0.2/24 dev far; ip link set far up'"""
)
init("earth", 1, EARTH, {"earth.": ""})
config = open("earth/earth-1.toml").read()
open("earth/earth-1.toml", "w").write(
    re.sub(r"(?m)^dns = .*", 'dns = "0.0.0.0:53"\nworkers = 4\nxdp_interface = "near"', config)
)
form("earth")
assert start("earth", EARTH).up, open("earth.log").read()
assert wait(
    lambda: "192.0.2.53" in sh(f"{HOST} dig +short +tries=1 +time=1 @10.9.0.1 ns.earth."), 10
)
open("questions", "w").write("ns.earth A\n")
report = sh(f"{HOST} dnsperf -s 10.9.0.1 -d questions -l 20 -c 16 -q 1000 -t 1 | grep Queries")
sent, lost = (int(re.search(rf"Queries {word}: +(\d+)", report)[1]) for word in ("sent", "lost"))
verdict(lost < 500, f"{lost} of {sent} queries got no reply")
