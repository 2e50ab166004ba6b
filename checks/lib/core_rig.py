"""An island of several gateways, each in a network namespace of its own on one bridge."""
from rig import *
import http.client
import json
import random  # noqa: F401
import threading

must(
    "mount -t tmpfs none /run; ip link add br0 type bridge; ip addr add 10.9.0.254/24 dev br0; ip link set br0 up"
)


def address(i):
    return f"10.9.0.{i}"


class Island:
    def __init__(self, size, zones, machines=0, disk_mib=0, edit=""):
        self.processes, self.members = {}, list(range(1, size + 1))
        for i in range(1, max(size, machines) + 1):
            must(
                f"ip netns add m{i}; ip link add v{i} type veth peer name eth0 netns m{i}; ip link set v{i} master br0 up;"
                f"ip -n m{i} addr add {address(i)}/24 dev eth0; ip -n m{i} link set eth0 up; ip -n m{i} link set lo up"
            )
        init("earth", 1, ",".join(map(address, self.members)), zones)
        must(
            r"sed -i -E 's/^http = .*/http = \"0.0.0.0:8053\"/' earth/earth-?.toml".replace(
                '\\"', '"'
            )
        )
        for i in range(1, max(size, machines) + 1) if disk_mib else ():
            must(
                f"mkdir -p disk{i}; truncate -s {disk_mib}M disk{i}.img; mkfs.ext4 -q -m 0 disk{i}.img; mount -o loop disk{i}.img disk{i}"
            )
        for i in range(1, max(size, machines) + 1):
            must(f"mkdir -p disk{i}")
        must(r"sed -i -E 's|^data = .*earth-(.).*|data = \"../disk\1/data\"|' earth/earth-?.toml")
        must(f"sed -i -E '{edit}' earth/earth-?.toml")
        out = sh(f"{II} form earth/earth-1.toml")
        assert "rror" not in out.replace(str(D), ""), out
        for i in self.members[1:]:
            must(
                f"{II} form earth/earth-{i}.toml {re.search(r'--epoch [0-9]+', out)[0]} >/dev/null"
            )
        self.token = open("earth/operator.token").read().strip()

    def data(self, i):
        return D / f"disk{i}/data"

    def start(self, *numbers, prefix=""):
        for i in numbers:
            self.processes[i] = bg(
                f"nsenter --net=/run/netns/m{i} {prefix} {II} node earth/earth-{i}.toml",
                f"earth-{i}.log",
            )

    def kill(self, *numbers, how=signal.SIGKILL):
        for i in numbers:
            self.processes[i].send_signal(how)
        for i in numbers:
            self.processes.pop(i).wait()

    def signal(self, i, number):
        self.processes[i].send_signal(number)

    def connect(self, i, timeout):
        """A token is taken without TLS only from the gateway's own machine, so the socket is made there."""
        made = []

        def make():
            import ctypes
            import socket

            with open(f"/run/netns/m{i}") as space:
                ctypes.CDLL(None).setns(space.fileno(), 0)
            made.append(socket.socket())

        thread = threading.Thread(target=make)
        thread.start()
        thread.join()
        connection = http.client.HTTPConnection("127.0.0.1", 8053, timeout=timeout)
        connection.sock = made[0]
        made[0].settimeout(timeout)
        return connection

    def call(self, i, path, body=None, method=None, timeout=30, raw=False):
        """Gives the HTTP code and the reply, or 0 and the error."""
        connection = self.connect(i, timeout)
        try:
            connection.sock.connect(("127.0.0.1", 8053))
            connection.request(
                method or ("GET" if body is None else "POST"),
                path,
                body,
                {"Authorization": "Bearer " + self.token},
            )
            reply = connection.getresponse()
            text = reply.read()
            return reply.status, text if raw or text[:1] not in (b"{", b"[") else json.loads(text)
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error)
        finally:
            connection.close()

    def update(self, i, zone, add=(), delete=(), timeout=30):
        return self.call(
            i,
            "/v1/updates",
            json.dumps({"zone": zone, "add": list(add), "delete": list(delete)}).encode(),
            timeout=timeout,
        )

    def order(self, i, words, seconds=120):
        return sh(
            f"nsenter --net=/run/netns/m{i} {II} {words} --server http://127.0.0.1:8053 --token-file earth/operator.token",
            seconds,
        )

    def status(self, i):
        code, reply = self.call(i, "/v1/status", timeout=3)
        return reply if code == 200 else {}

    def alarms(self, i):
        return sorted({alarm["kind"] for alarm in self.status(i).get("alarms", [])})

    def well(self, *numbers, seconds=60):
        return wait(
            lambda: all(self.call(i, "/healthz", timeout=2)[0] == 200 for i in numbers), seconds
        )

    def leader(self):
        return next(
            (i for i in list(self.processes) if self.status(i).get("role") == "leader"), None
        )

    def cut(self, i, *others):
        """Gateway i hears nothing from the others."""
        must(
            f"nsenter --net=/run/netns/m{i} nft 'add table inet cut; add chain inet cut in {{ type filter hook input priority 0; }};"
            f" add rule inet cut in ip saddr {{ {', '.join(map(address, others))} }} drop'"
        )

    def heal(self, *numbers):
        for i in numbers:
            must(f"nsenter --net=/run/netns/m{i} nft flush ruleset")

    def power_cut(self, *numbers):
        """The file systems stop at once, and lose all that was not synced."""
        import fcntl
        import struct

        for i in numbers:
            folder = os.open(f"disk{i}", os.O_RDONLY)
            fcntl.ioctl(folder, 0x8004587D, struct.pack("I", 2))
            os.close(folder)
            self.processes[i].kill()
        self.kill(*numbers)
        for i in numbers:
            must(f"umount disk{i}; mount -o loop disk{i}.img disk{i}")

    def fill(self, i, left):
        """Another program takes all of the disk but so many bytes."""
        for _ in range(3):
            room = shutil.disk_usage(f"disk{i}").free - left
            if room > 0:
                sh(f"fallocate -l {room} $(mktemp disk{i}/other.XXXXXX)")

    def free(self, i):
        must(f"rm -f disk{i}/other.*")
