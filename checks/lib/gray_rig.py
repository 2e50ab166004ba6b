"""What the scripts about gray failures share: an island whose gateways each have a network namespace and a disk that can be slowed,
clients at every gateway, and a table of what they saw in each phase. Earth is in the federation but never runs, so misses get tickets.
With --https the gateways serve HTTPS alone."""
import sys
from rig import *
import bisect
import collections
import fcntl
import http.client
import json
import multiprocessing
import select
import socket
import ssl
import struct
import threading

CONTROL, HTTPS = "--control" in sys.argv, "--https" in sys.argv
now = (
    time.time
)  # the kernel stamps each reply with this clock, so a slow client adds nothing to a lookup's time
NAMES = 2000

# Each sync, and each write to a file that is open with O_DSYNC, as the ticket journal is, waits as many ms as the file $SLOW_FILE has bytes.
SLOW = """#include <fcntl.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
static void linger(void) {
  struct stat file;
  for (long waited = 0; !stat(getenv("SLOW_FILE"), &file) && waited < file.st_size; waited += 10) usleep(10000);
}
int fsync(int fd) { linger(); return syscall(SYS_fsync, fd); }
int fdatasync(int fd) { linger(); return syscall(SYS_fdatasync, fd); }
ssize_t pwrite(int fd, const void *bytes, size_t size, off_t at) {
  if (fcntl(fd, F_GETFL) & O_DSYNC) linger();
  return syscall(SYS_pwrite64, fd, bytes, size, at);
}
ssize_t pwrite64(int, const void *, size_t, off_t) __attribute__((alias("pwrite")));
"""

# Joins two taps, and holds each frame for as many microseconds as the file "delay" has bytes.
WIRE = """#define _GNU_SOURCE
#include <poll.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>
static struct { long due; int to, size; char bytes[1600]; } ring[65536];
static long now(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec * 1000000 + t.tv_nsec / 1000; }
int main(int count, char **words) {
  struct pollfd ends[2] = {{atoi(words[1]), POLLIN}, {atoi(words[2]), POLLIN}};
  for (unsigned short head = 0, tail = 0;;) {
    for (; head != tail && ring[head].due <= now(); head++) if (write(ring[head].to, ring[head].bytes, ring[head].size) < 0) continue;
    long left = head == tail ? 100000 : ring[head].due - now();
    ppoll(ends, 2, &(struct timespec){0, left > 0 ? left * 1000 : 0}, 0);
    struct stat file;
    stat("delay", &file);
    for (int i = 0; i < 2; i++)
      while (ends[i].revents && (ring[tail].size = read(ends[i].fd, ring[tail].bytes, 1600)) > 0)
        ring[tail].to = ends[1 - i].fd, ring[tail++].due = now() + file.st_size;
  }
}
"""


def size(path, count):
    with open(path, "a") as file:
        file.truncate(count)


def get(ip, path, seconds=6):
    connection = (
        http.client.HTTPSConnection(
            ip, 8053, timeout=seconds, context=ssl.create_default_context(cafile="http.pem")
        )
        if HTTPS
        else http.client.HTTPConnection(ip, 8053, timeout=seconds)
    )
    try:
        connection.request("GET", path)
        reply = connection.getresponse()
        return reply.status, reply.read().decode()
    except (OSError, http.client.HTTPException):
        return 0, ""
    finally:
        connection.close()


class Gateway:
    def __init__(self, number, bridge):
        self.name, self.ip, self.stderr = f"mars-{number}", f"10.4.0.{number}", None
        holder = sp.Popen(["unshare", "-n", "sh", "-c", "echo; exec sleep 3600"], stdout=sp.PIPE)
        holder.stdout.readline()
        self.inside = f"nsenter -n -t {holder.pid}"
        must(
            f"ip link add name v{number} type veth peer name eth0 netns {holder.pid}; ip link set v{number} up master {bridge}"
        )
        must(
            f"{self.inside} sh -ec 'ip link set lo up; ip addr add {self.ip}/16 dev eth0; ip link set eth0 up'"
        )
        self.slow(0)

    def start(self):
        self.process = sp.Popen(
            f"exec {self.inside} env LD_PRELOAD={D}/slow.so SLOW_FILE={D}/{self.name}.slow {II} node mars/{self.name}.toml",
            shell=True,
            stdout=self.stderr or open(self.name + ".log", "a"),
            stderr=sp.STDOUT,
        )

    def slow(self, ms):
        size(self.name + ".slow", ms)

    def drop(self, match, hook="input"):
        must(
            f"{self.inside} nft 'add table ip cut; add chain ip cut {hook} {{ type filter hook {hook} priority 0; }}; add rule ip cut {hook} {match} drop'"
        )

    def mend(self):
        self.slow(0)
        sh(f"{self.inside} nft flush ruleset")

    def status(self):
        code, text = get(self.ip, "/v1/status")
        return json.loads(text) if code == 200 else {"role": "?", "alarms": [], "health": "silent"}

    def healthy(self):
        return get(self.ip, "/healthz", 1)[0] == 200


def island(count=3, far=(), prepare=lambda gateway: None, options=""):
    """Starts the gateways. Those whose numbers are in `far` are in a second room, `apart(ms)` away. The clients are near all of them."""
    tools("nft", "nsenter", "cc")
    for name, text, flags in ("slow.so", SLOW, "-shared -fPIC"), ("wire", WIRE, ""):
        sp.run(f"cc -O2 {flags} -x c -o {name} -", shell=True, input=text, text=True, check=True)
    must("ip link add name lan type bridge; ip addr add 10.4.0.100/16 dev lan; ip link set lan up")
    if far:
        must(
            "ip link add name far type bridge; ip addr add 10.4.0.101/32 dev far; ip link set far up"
        )
        taps = [os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK) for _ in range(2)]
        for tap, bridge in zip(taps, ("lan", "far")):
            fcntl.ioctl(tap, 0x400454CA, struct.pack("16sH", b"to" + bridge.encode(), 0x1002))
            must(f"ip link set to{bridge} up master {bridge}")
        apart(0)
        sp.Popen(["nice", "-n", "-15", "./wire", *map(str, taps)], pass_fds=taps)
        must(
            "sysctl -qw net.ipv4.conf.all.arp_ignore=1"
            + "".join(f"; ip route add 10.4.0.{n} dev far src 10.4.0.101" for n in far)
        )
    gateways = [Gateway(n, "far" if n in far else "lan") for n in range(1, count + 1)]
    init("earth", 1, "10.4.1.1", {"earth.": ""}, "--neighbour mars=10.4.0.1:4556")
    init(
        "mars",
        4,
        ",".join(g.ip for g in gateways),
        {"mars.": "".join(f"h{i} A 10.9.{i >> 8}.{i & 255}\n" for i in range(NAMES))},
        f"--neighbour earth=10.4.1.1:4556 {options}",
    )
    for site in "earth", "mars":
        open(f"{site}/federation.toml", "w").write(
            open("earth/party.toml").read()
            + open("mars/party.toml").read()
            + (
                '\n[[contacts]]\nfrom="earth"\nto="mars"\nboth_ways=true\nstart=2020-01-01T00:00:00Z\nend=2020-01-02T00:00:00Z\n'
                "every_s=86400\nbits_per_s=2000000\ndelay_s=600\n"
            )
        )
    if HTTPS:
        must(
            "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout http.key -out http.pem -days 900 -subj /CN=mars"
            " -addext subjectAltName=" + ",".join(f"IP:{g.ip}" for g in gateways)
        )
        for gateway in gateways:
            with open(f"mars/{gateway.name}.toml", "a") as config:
                config.write(f'\n[http_tls]\ncertificate = "{D}/http.pem"\nkey = "{D}/http.key"\n')
    epoch = ""
    for gateway in gateways:
        prepare(gateway)
        said = sh(f"{II} form mars/{gateway.name}.toml {epoch}")
        epoch = epoch or re.search(r"--epoch \d+", said)[0]
    for gateway in gateways:
        gateway.start()
    assert wait(lambda: all(g.healthy() for g in gateways), 120), sh("tail mars-?.log")
    return gateways


def apart(round_trip_ms):
    size("delay", int(round_trip_ms * 500))


def roles(gateways):
    """The leader, and then the followers."""
    assert wait(lambda: any(g.status()["role"] == "leader" for g in gateways), 30), "no leader"
    return sorted(gateways, key=lambda g: g.status()["role"] != "leader")


def question(number, name):
    return (
        struct.pack(">6H", number & 0xFFFF, 0x100, 1, 0, 0, 1)
        + b"".join(bytes([len(x)]) + x.encode() for x in name.split("."))
        + b"\0\0\1\0\1"
        + b"\0\0\x29\x04\xd0\0\0\0\0\0\0"
    )


SOA_TAIL = struct.pack(">4I", 3600, 600, 2419200, 300)


def udp_client(ips, rate, miss_rate, seconds, pipe):
    """Sends so many lookups and new misses a second to each address, never again. Gives (kind, ip, sent, got, outcome, serial or ticket)."""
    sockets, rows, waiting, counts = {}, [], {}, collections.Counter()
    for kind in "lookup", "miss":
        for ip in ips:
            each = sockets[kind, ip] = socket.socket(
                socket.AF_INET, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK
            )
            each.setsockopt(socket.SOL_SOCKET, 35, 1)
            each.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 22)
    began, keys = now(), {each: key for key, each in sockets.items()}
    while (elapsed := now() - began) < seconds + 3:
        for (kind, ip), each in sockets.items():
            while counts[kind, ip] < min(elapsed, seconds) * (
                rate if kind == "lookup" else miss_rate
            ):
                n = counts[kind, ip] = counts[kind, ip] + 1
                rows.append(row := [kind, ip, now(), None, "lost", None])
                waiting[kind, ip, n & 0xFFFF] = row, n % NAMES
                try:
                    each.sendto(
                        question(
                            n,
                            f"h{n % NAMES}.mars"
                            if kind == "lookup"
                            else f"m{n}-{int(began)}-{ip[7:]}.earth",
                        ),
                        (ip, 53),
                    )
                except OSError:
                    pass
        time.sleep(0.002)
        for each in select.select(list(keys), [], [], 0)[0]:
            while True:
                try:
                    reply, extra, _, _ = each.recvmsg(1500, 64)
                except OSError:
                    break
                row, host = waiting.pop((*keys[each], reply[0] << 8 | reply[1]), (None, 0))
                if row:
                    whole, nanos = struct.unpack("qq", extra[0][2])
                    row[3], ticket, at = (
                        whole + nanos / 1e9,
                        re.search(rb"ticket=(\w+)", reply),
                        reply.find(SOA_TAIL),
                    )
                    if row[0] == "miss":
                        row[4:] = ("ok", ticket[1].decode()) if ticket else ("refused", None)
                    elif reply[3] & 15 in (2, 5):
                        row[4] = "refused"
                    else:
                        right = at > 0 and bytes([0, 4, 10, 9, host >> 8, host & 255]) in reply
                        row[4:] = "ok" if right else "wrong", int.from_bytes(
                            reply[at - 4 : at], "big"
                        )
        if elapsed > seconds and not waiting:
            break
    pipe.send(rows)


def http_lookup(ip, n):
    code, text = get(ip, f"/v1/lookup?name=h{n % NAMES}.mars")
    if code != 200:
        return "refused" if code else "lost", None
    return "ok" if f"10.9.{n % NAMES >> 8}.{n % NAMES & 255}" in text else "wrong", int(
        re.search(r'"serial": ?(\d+)', text)[1]
    )


def dns_update(ip, n):
    message = dns.update.UpdateMessage("mars.", keyring=key("mars"))
    message.replace(f"u{n % 50}-{ip[7:]}", 300, "TXT", str(now()))
    try:
        return "refused" if dns.query.tcp(message, ip, 6).rcode() else "ok", None
    except (OSError, EOFError, dns.exception.DNSException):
        return "lost", None


def health(ip, n):
    return (
        "ok" if get(ip, "/healthz", 0.5)[0] == 200 else "refused",
        None,
    )  # as packaging/keepalived.conf asks


class Seen:
    """What the clients of one phase saw."""

    def __init__(self, rows):
        self.rows = rows

    def of(self, kind, *gateways):
        ips = [getattr(g, "ip", g) for g in gateways]
        return [row for row in self.rows if row[0] == kind and (not ips or row[1] in ips)]

    def late(self, kind, *gateways, limit=0.05):
        """The percentage that had no right answer within the limit, in the worst 10 s."""
        rows = sorted(self.of(kind, *gateways), key=lambda row: row[2])
        if not rows:
            return 0
        starts = [rows[0][2] + s for s in range(max(1, int(rows[-1][2] - rows[0][2] - 8.5)))]
        windows = [
            [row[4] != "ok" or row[3] - row[2] > limit for row in rows if s <= row[2] < s + 10]
            for s in starts
        ]
        return max(100 * sum(w) / len(w) for w in windows if w)

    def failed(self, kind, *gateways):
        return sum(row[4] != "ok" for row in self.of(kind, *gateways))

    def ms(self, kind, share, *gateways):
        times = sorted(row[3] - row[2] for row in self.of(kind, *gateways) if row[4] == "ok")
        return round(1000 * times[min(int(share * len(times)), len(times) - 1)]) if times else -1

    def gap(self, kind, *gateways):
        """The longest time in which none succeeded."""
        times = (
            [self.began]
            + sorted(
                row[3] for row in self.of(kind, *gateways) if row[4] == "ok" and row[3] < self.ended
            )
            + [self.ended]
        )
        return max(b - a for a, b in zip(times, times[1:]))

    def unsafe(self):
        """The wrong answers, and the answers with an older serial than one that had arrived before they were asked for."""
        shown = sorted(
            (row[3], row[5], row[2])
            for row in self.rows
            if row[0] in ("lookup", "http") and row[4] == "ok"
        )
        times, highest = [each[0] for each in shown], [0]
        for each in shown:
            highest.append(max(highest[-1], each[1]))
        return sum(row[4] == "wrong" for row in self.rows), sum(
            serial < highest[bisect.bisect_left(times, sent)] for _, serial, sent in shown
        )


TICKETS, TOTALS = [], collections.Counter()


def phase(title, gateways, seconds=12, rate=300, misses=10, updates=7, during=None):
    """Loads each gateway for so long, while `during` runs, and prints what each one's clients saw. Rates are for each gateway."""
    rows, began, (here, there) = [], now(), multiprocessing.Pipe()
    child = multiprocessing.Process(
        target=udp_client, args=([g.ip for g in gateways], rate, misses, seconds, there)
    )
    child.start()

    def one(kind, call, ip, n):
        sent = now()
        outcome, serial = call(ip, n)
        rows.append([kind, ip, sent, now(), outcome, serial])

    calls = sorted(
        (
            ((n + i / len(gateways)) / pace, kind, call, g.ip, n)
            for kind, call, pace in (
                ("update", dns_update, updates),
                ("http", http_lookup, 5),
                ("health", health, 1),
            )
            for i, g in enumerate(gateways)
            for n in range(int(seconds * pace))
        ),
        key=lambda each: each[0],
    )
    threads = [threading.Thread(target=during or (lambda: None))]
    threads[0].start()
    for due, *call in calls:
        time.sleep(max(0, began + due - now()))
        threads.append(threading.Thread(target=one, args=call))
        threads[-1].start()
    states = {}
    threads += (
        asking := [
            threading.Thread(target=lambda g=g: states.update({g: g.status()})) for g in gateways
        ]
    )
    for thread in asking:
        thread.start()
    for thread in threads:
        thread.join()
    seen = Seen(rows + here.recv())
    child.join()
    seen.began, seen.ended = began, began + seconds
    seen.alarms = {
        g: sorted({a["kind"] for a in states[g]["alarms"]} - {"link-silent", "island-silent"})
        for g in gateways
    }
    TICKETS.extend(row[5] for row in seen.of("miss") if row[4] == "ok")
    wrong, older = seen.unsafe()
    TOTALS.update(lookups=len(seen.of("lookup")), wrong=wrong, older=older)
    if title:
        print(
            f"{title}: {wrong} wrong, {older} older serials; no update for {seen.gap('update'):.1f} s, no ticket for {seen.gap('miss'):.1f} s"
        )
        for g in gateways:
            print(
                f"  {g.name} {states[g]['role'][:8]:8} UDP {seen.late('lookup', g):5.1f}% late, {seen.failed('lookup', g):4} failed, p50/p99 {seen.ms('lookup', .5, g)}/{seen.ms('lookup', .99, g)}"
                f" | HTTP {seen.late('http', g):3.0f}% late, {seen.failed('http', g)} failed, max {seen.ms('http', 1, g)}"
                + "".join(
                    f" | {kind} p50/max {seen.ms(kind, .5, g)}/{seen.ms(kind, 1, g)}, {seen.failed(kind, g)} of {len(seen.of(kind, g))} failed"
                    for kind in ("miss", "update")
                )
                + f" | healthz fails {seen.failed('health', g)} | {' '.join(seen.alarms[g])}"
            )
    return seen


def lost_tickets(gateway):
    return sum(get(gateway.ip, "/v1/tickets/" + ticket)[0] != 202 for ticket in TICKETS)
