"""Input: A gateway has `xdp_interface`, and that interface also carries VLAN 20. A host on VLAN 20, whose router is the gateway's machine, asks the
  gateway's address on the untagged network. The interface takes VLAN tags out of arriving frames, as most cards do by default (rx-vlan-offload).
Fault: docs/guide/af-xdp.md says that frames with VLAN tags go to the sockets. But the filter looks for the tag in the frame, and the tag has been moved
  beside it, where an XDP program does not see it. So the query is taken, and its reply leaves with no tag. The host never gets an answer over UDP.
Right: The host gets its answers.
Promises: B15, D8; docs/guide/af-xdp.md, "What takes which way".
Cause: XdpFilter.query and Frames.write know nothing of a tag that is not in the frame.
A bridge stands in for the card, since it also moves the tag. Where the kernel has no VLAN interfaces, a tap and a packet socket stand in for one.
Run from the root of a checkout, as root. Exits 1 while the fault is there. `--control` leaves out `xdp_interface`."""
import sys

from rig import *
import fcntl
import select
import socket
import struct
import threading

tools("nsenter", "dig")
TAG, GATEWAY = 20, "10.9.0.1"


def namespace():
    holder = sp.Popen(["unshare", "-n", "sleep", "600"])
    assert wait(
        lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != os.readlink("/proc/self/ns/net"), 5
    )
    return holder.pid


def vlan(parent, name):
    """Makes an interface for the VLAN, with its parent's Ethernet address."""
    if not sp.run(
        f"ip link add link {parent} name {name} type vlan id {TAG}", shell=True, stderr=sp.DEVNULL
    ).returncode:
        return
    tap = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(
        tap, 0x400454CA, struct.pack("16sH22x", name.encode(), 0x1002)
    )  # TUNSETIFF: a tap with no prefix
    wire = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(3))
    wire.setsockopt(263, 8, 1)  # PACKET_AUXDATA gives each frame's tag
    wire.bind((parent, 0))
    must(f"ip link set {name} address {wire.getsockname()[4].hex(':')}")

    def carry():
        while True:
            try:
                for ready in select.select([tap, wire], [], [])[0]:
                    if ready is wire:
                        frame, notes, _, source = wire.recvmsg(2048, 64)
                        if (
                            source[2] != socket.PACKET_OUTGOING
                            and struct.unpack_from("H", notes[0][2], 16)[0] == TAG
                        ):
                            os.write(tap, frame)
                    else:
                        frame = os.read(tap, 2048)
                        wire.send(frame[:12] + struct.pack("!HH", 0x8100, TAG) + frame[12:])
            except OSError:
                pass

    threading.Thread(target=carry, daemon=True).start()


switch, host = namespace(), namespace()
SWITCH, HOST = (f"nsenter -t {pid} -n" for pid in (switch, host))
must(
    f"""ip link add near type veth peer port1 netns {switch}; ip link add far type veth peer port2 netns {switch}
  echo 8 > /proc/sys/net/ipv4/conf/far/arp_ignore; ip link set near up; ip link set far up
  {SWITCH} sh -ec 'ip link add sw0 type bridge; for port in port1 port2; do ip link set $port master sw0 up; done; ip link set sw0 up'"""
)
vlan("near", "near20")
vlan("far", "far20")
must(
    f"""ip link set far20 netns {host}
  ip address add {GATEWAY}/24 dev near; ip address add 10.9.20.1/24 dev near20; ip link set near20 up
  {HOST} sh -ec 'ip address add 10.9.20.2/24 dev far20; ip link set far20 up; ip route add default via 10.9.20.1'"""
)

init("earth", 1, EARTH, {"earth.": ""})
config = open("earth/earth-1.toml").read()
xdp = "" if "--control" in sys.argv else '\nxdp_interface = "near"'
open("earth/earth-1.toml", "w").write(re.sub(r"(?m)^dns = .*", 'dns = "0.0.0.0:53"' + xdp, config))
form("earth")
assert start("earth", EARTH).up, open("earth.log").read()


def answers(how, count):
    return sum(
        "192.0.2.53" in sh(f"{HOST} dig +short +tries=1 +time=1 {how} @{GATEWAY} ns.earth.")
        for _ in range(count)
    )


assert wait(lambda: answers("+tcp", 1), 10), "the host does not reach the gateway over TCP"
got = answers("+notcp", 10)
verdict(got == 10, f"a host on VLAN {TAG} got {got} of 10 answers over UDP, and gets them over TCP")
