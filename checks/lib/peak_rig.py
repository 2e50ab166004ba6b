"""What the scripts about peak load share: three gateways on cores of their own, a UDP generator whose rate can be changed as it runs,
and a few other clients at every gateway. The generator checks each address and serial, and says when it has fallen behind."""
import sys
from rig import *
import collections
import concurrent.futures
import http.client
import json
import mmap
import socket  # noqa: F401
import struct  # noqa: F401
import threading

CONTROL = "--control" in sys.argv
CORES = sorted(os.sched_getaffinity(0))[:8]
now = time.monotonic
FIELDS = "offered timely late refused lost wrong older skipped sent tickets at1 at2 at3 no1 no2 no3".split()
SLOTS, KNOBS = 20000, "rate retry misses names w1 w2 w3 signed absent".split()

# A slot is a tenth of a second. A lookup is counted in the slot in which it was first sent. A retry goes to the next gateway
# after 20 ms or a refusal, twice at most. Queries leave in bursts of one length, so that the kernel cuts them up.
GENERATOR = r"""#define _GNU_SOURCE
#include <arpa/inet.h>
#include <fcntl.h>
#include <netinet/udp.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>
enum { OFFERED, TIMELY, LATE, REFUSED, LOST, WRONG, OLDER, SKIPPED, SENT, TICKETS, AT, NO = AT + 3, FIELDS = 16, HOSTS = 32, SIZE = 45, BURST = 48 };
static volatile struct { long began, serial, rate, retry, misses, names, w[3], sign, absent, spare[5]; long count[][20000][FIELDS]; } *m;
typedef struct { long at, name; unsigned floor; char kind, first, tries, done, refused; } Ask;
static struct { int fd; unsigned short next, again[2], end; Ask asks[65536]; char out[3][BURST * SIZE]; int n[3]; } hosts[HOSTS];
static int me, all;
static long now(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec * 1000000 + t.tv_nsec / 1000; }
#define COUNT(at, field) m->count[me][((at) - m->began) / 100000][field]
static void flush(int h, int g) {
  if (hosts[h].n[g]) sendto(hosts[h].fd, hosts[h].out[g], hosts[h].n[g] * SIZE, 0, (void *)&(struct sockaddr_in){AF_INET, htons(53), {htonl(0x7f000401 + g)}}, 16);
  hosts[h].n[g] = 0;
}
static void put(int h, unsigned short id) {
  Ask *a = &hosts[h].asks[id];
  int g = (a->first + a->tries++) % 3;
  char *q = hosts[h].out[g] + hosts[h].n[g]++ * SIZE;
  memcpy(q, a->kind == 'm' ? "\0\0\1\0\0\1\0\0\0\0\0\1\012m000000000\5earth\0\0\1\0\1\0\0\x29\4\xd0\0\0\0\0\0\0"
                           : "\0\0\1\0\0\1\0\0\0\0\0\1\013h0000000000\4mars\0\0\1\0\1\0\0\x29\4\xd0\0\0\0\0\0\0", SIZE);
  q[0] = id >> 8, q[1] = id, q[13] = a->kind, q[SIZE - 4] = m->sign ? 0x80 : 0;
  for (long n = a->name, i = 12 + q[12]; n; n /= 10) q[i--] = '0' + n % 10;
  COUNT(a->at, SENT)++;
  if (hosts[h].n[g] == BURST) flush(h, g);
}
static void take(int h, unsigned char *r, int size, int g, long t) {
  unsigned short id = r[0] << 8 | r[1];
  Ask *a = &hosts[h].asks[id];
  long name = 0;
  for (int i = 14; i <= 12 + r[12]; i++) name = 10 * name + r[i] - '0';
  if (a->done || !a->at || name != a->name) return;
  int code = r[3] & 15, ticket = a->kind == 'm' && memmem(r, size, "ticket=", 7);
  if (!ticket && code != 0 && code != 3) {
    COUNT(a->at, NO + g)++, a->refused = 1;
    if (m->retry && a->tries < 3) put(h, id);
    return;
  }
  if (a->kind != 'm' && !(r[2] & 2)) {
    unsigned char *soa = memmem(r + 33, size - 33, "\0\0\x0e\x10\0\0\2\x58", 8);
    unsigned serial = soa ? ntohl(*(unsigned *)(soa - 4)) : 0;
    if (!soa || (a->kind == 'h' ? code || ntohl(*(unsigned *)(r + 46)) != 0x0a000000 + name : code != 3)) COUNT(a->at, WRONG)++;
    else if (serial < a->floor) COUNT(a->at, OLDER)++;
    else if (serial > m->serial) m->serial = serial;
  }
  a->done = 1, COUNT(a->at, t - a->at <= 50000 ? TIMELY : LATE)++, COUNT(a->at, AT + g)++, COUNT(a->at, TICKETS) += ticket;
}
int main(int count, char **words) {
  me = atoi(words[1]), all = atoi(words[2]), srand48(me);
  m = mmap(0, 128 + all * 20000L * FIELDS * 8, 3, MAP_SHARED, open(words[3], O_RDWR), 0);
  int poll = epoll_create(1), h = 0;
  for (int i = 0; i < HOSTS; i++) {
    int fd = hosts[i].fd = socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0);
    setsockopt(fd, SOL_SOCKET, SO_RCVBUF, &(int){4 << 20}, 4), setsockopt(fd, SOL_UDP, UDP_SEGMENT, &(int){SIZE}, 4);
    bind(fd, (void *)&(struct sockaddr_in){AF_INET, 0, {htonl(0x7f010001 + 65536 * atoi(words[4]) + 256 * me + i)}}, 16);
    epoll_ctl(poll, EPOLL_CTL_ADD, fd, &(struct epoll_event){EPOLLIN, {.u32 = i}});
  }
  static unsigned char in[64][1500];
  static struct sockaddr_in from[64];
  static struct iovec parts[64];
  static struct mmsghdr got[64];
  double owed = 0;
  for (long last = now(), missed = me + 100000000L * atoi(words[4]); last - m->began < 1990000000; usleep(200)) {
    long t = now(), most = m->rate / all / 100 + 2;
    owed += (t - last) * (double)m->rate / all / 1e6, last = t;
    if (owed > most) COUNT(t, SKIPPED) += owed - most, owed = most;
    for (int n = 0; owed >= 1; owed--) {
      if (n++ % (3 * BURST) == 0) h = (h + 1) % HOSTS;
      long w = lrand48() % (m->w[0] + m->w[1] + m->w[2] ?: 1), roll = lrand48() % 1000;
      char kind = roll < m->misses ? 'm' : roll < m->misses + m->absent ? 'x' : 'h';
      hosts[h].asks[hosts[h].next] = (Ask){t, kind == 'm' ? missed += all : lrand48() % m->names, m->serial, kind, (w >= m->w[0]) + (w >= m->w[0] + m->w[1])};
      put(h, hosts[h].next++), COUNT(t, OFFERED)++;
    }
    struct epoll_event ready[HOSTS];
    for (int i = epoll_wait(poll, ready, HOSTS, 0); i-- > 0;)
      for (int s = ready[i].data.u32, n = 64; n == 64;) {
        for (int k = 0; k < 64; k++) parts[k] = (struct iovec){in[k], 1500}, got[k].msg_hdr = (struct msghdr){&from[k], 16, &parts[k], 1};
        n = recvmmsg(hosts[s].fd, got, 64, 0, 0);
        long at = now();
        for (int k = 0; k < n; k++) take(s, in[k], got[k].msg_len, (ntohl(from[k].sin_addr.s_addr) & 255) - 1, at);
      }
    for (int s = 0; s < HOSTS; s++) {
      for (int k = 0; k < 2; k++)
        for (Ask *a; hosts[s].again[k] != hosts[s].next && t - (a = &hosts[s].asks[hosts[s].again[k]])->at > 20000 * (k + 1); hosts[s].again[k]++)
          if (m->retry && !a->done && a->tries <= k + 1) put(s, hosts[s].again[k]);
      for (Ask *a; hosts[s].end != hosts[s].next && t - (a = &hosts[s].asks[hosts[s].end])->at > 1000000; hosts[s].end++)
        if (!a->done) a->done = 1, COUNT(a->at, a->refused ? REFUSED : LOST)++;
      for (int g = 0; g < 3; g++) flush(s, g);
    }
  }
}
"""


class Load:
    """`misses` and `absent` are in thousandths, and w1 to w3 are the gateways' shares of first tries."""

    def __init__(self, cores, names, number=0):
        if not number:
            sp.run("cc -O2 -x c -o generator -", shell=True, input=GENERATOR, text=True, check=True)
        self.cores = cores
        with open(f"counts{number}", "w+b") as file:
            file.truncate(128 + len(cores) * SLOTS * 128)
            self.cells = memoryview(mmap.mmap(file.fileno(), 0)).cast("q")
        self.cells[0], self.threads = int(now() * 1e6), len(cores)
        self.set(names=names, w1=1, w2=1, w3=1)
        for n, core in enumerate(cores):
            bg(
                f"taskset -c {core} nice -n -5 ./generator {n} {len(cores)} counts{number} {number}",
                "generator.log",
            )

    def set(self, **knobs):
        for knob, value in knobs.items():
            self.cells[2 + KNOBS.index(knob)] = int(value)

    def only(self, *gateways):
        self.set(**{f"w{n}": any(g.number == n for g in gateways) for n in (1, 2, 3)})

    def between(self, a, b):
        """Counts for the lookups that were first sent then. Refused and lost ones are known a second later."""
        first, last = (round((t * 1e6 - self.cells[0]) / 1e5) for t in (a, b))
        return collections.Counter(
            {
                field: sum(
                    self.cells[16 + (t * SLOTS + s) * 16 + f]
                    for t in range(self.threads)
                    for s in range(first, last)
                )
                for f, field in enumerate(FIELDS)
            }
        )

    def run(self, seconds, **knobs):
        self.set(**knobs)
        began = now()
        time.sleep(seconds)
        return began, now()

    def share(self, a, b):
        """Of the lookups offered, those that had their answer within 50 ms."""
        counts = self.between(a, b)
        return counts["timely"] / max(1, counts["offered"])

    def kept_up(self, a, b):
        counts = self.between(a, b)
        return counts["skipped"] < 0.03 * counts["offered"]

    def capacity(self, start=40_000, seconds=1.5):
        """The highest rate, to within 6%, at which 99% are on time. A rate gets two tries."""

        def holds(rate):
            for _ in range(2):
                self.run(0.3, rate=rate / 3)
                span = self.run(seconds, rate=rate)
                time.sleep(0.1)
                if self.share(*span) >= 0.99 and self.kept_up(*span):
                    return True

        low = start
        while holds(low * 1.5):
            low *= 1.5
        for step in 1.22, 1.11, 1.05:
            low *= step if holds(low * step) else 1
        self.set(rate=low / 3)
        return int(low)


def call(ip, method, path, body=None, seconds=6, site="mars"):
    connection = http.client.HTTPConnection(ip, 8053, timeout=seconds)
    try:
        connection.request(
            method,
            path,
            body,
            {"Authorization": "Bearer " + open(f"{site}/operator.token").read().strip()},
        )
        reply = connection.getresponse()
        return reply.status, reply.read().decode(errors="replace")
    except (OSError, http.client.HTTPException) as error:
        return 0, repr(error)
    finally:
        connection.close()


class Gateway:
    def __init__(self, number, cores, mib):
        self.number, self.cores, self.mib = number, ",".join(map(str, cores)), mib
        self.name, self.ip = f"mars-{number}", f"127.0.4.{number}"

    def start(self):
        self.process = bg(
            f"env INTERISLAND_JAVA_OPTIONS=-XX:MaxRAM={self.mib}m taskset -c {self.cores} {II} node mars/{self.name}.toml",
            self.name + ".log",
        )

    def kill(self, how=signal.SIGKILL):
        self.process.send_signal(how)
        self.process.wait()

    def status(self):
        code, text = call(self.ip, "GET", "/v1/status")
        return json.loads(text) if code == 200 else {"role": "?", "alarms": []}

    def healthy(self, seconds=1):
        return call(self.ip, "GET", "/healthz", seconds=seconds)[0] == 200

    def log(self):
        return pathlib.Path(self.name + ".log").read_text(errors="replace")


def island(
    cores_each=1,
    names=200_000,
    mib=2048,
    earth=None,
    rate=2_000_000,
    delay=0.2,
    zone="",
    settings="",
):
    """Gives the gateways and the generator. With `earth`, a map of its zones, Earth runs on the last three cores, and Mars holds big.earth. whole."""
    tools("cc", "taskset")
    assert len(CORES) > 3 * cores_each, "too few cores"
    gateways = [Gateway(n + 1, CORES[n * cores_each :][:cores_each], mib) for n in range(3)]
    rest = CORES[3 * cores_each :]
    init("earth", 1, EARTH, earth or {"earth.": ""}, "--neighbour mars=127.0.4.1:4556")
    init(
        "mars",
        4,
        ",".join(g.ip for g in gateways),
        {
            "mars.": zone
            + "".join(f"h{i:010} A 10.{i >> 16}.{i >> 8 & 255}.{i & 255}\n" for i in range(names))
        },
        f"--neighbour earth={EARTH}:4556" + " --replicate big.earth." * bool(earth),
    )
    for site in "earth", "mars":
        open(f"{site}/federation.toml", "w").write(
            open("earth/party.toml").read()
            + open("mars/party.toml").read()
            + (
                '\n[[contacts]]\nfrom="earth"\nto="mars"\nboth_ways=true\nstart=2020-01-01T00:00:00Z\nend=2020-01-02T00:00:00Z\n'
                f"every_s=86400\nbits_per_s={rate}\ndelay_s={delay if earth else 600}\n"
            )
        )
    epoch = ""
    for gateway in gateways:
        path = pathlib.Path(f"mars/{gateway.name}.toml")
        path.write_text(settings + path.read_text())
        said = sh(f"{II} form {path} {epoch}")
        epoch = epoch or re.search(r"--epoch \d+", said)[0]
    if earth:
        form("earth")
        bg(
            f"env INTERISLAND_JAVA_OPTIONS=-XX:MaxRAM=3g taskset -c {','.join(map(str, rest[-3:]))} {II} node earth/earth-1.toml",
            "earth.log",
        )
    for gateway in gateways:
        gateway.start()
    os.sched_setaffinity(0, rest[-1:])
    load = Load(rest[: -3 if earth else -1] or rest[:1], names)
    assert wait(lambda: all(g.healthy() for g in gateways), 90), sh("tail mars-?.log")
    return gateways, load


def backlog(transactions, edits, turn=0, names=400_000):
    """Cuts the link, and has Earth save so many transactions of big.earth. Gives its serial. `light` mends the link."""
    must(
        "nft 'add table ip cut; add chain ip cut in { type filter hook input priority 0; }; add rule ip cut in udp dport 4556 drop'"
    )

    def upload(first):
        body = "".join(
            '{"zone":"big.earth.","add":['
            + ",".join(
                f'"b{(n * edits + k) * 7919 % names}.big.earth. 300 IN A 10.{turn}.{n * edits // names}.1"'
                for k in range(edits)
            )
            + "]}\n"
            for n in range(first, min(transactions, first + 10_000))
        )
        code, text = call(EARTH, "POST", "/v1/updates", body, 120, "earth")
        assert code == 200, text

    with concurrent.futures.ThreadPoolExecutor(2) as threads:
        list(threads.map(upload, range(0, transactions, 10_000)))
    return serial(EARTH, "big.earth.")


def light():
    must("nft delete table ip cut")


def roles(gateways):
    """The leader, and then the followers."""
    assert wait(lambda: any(g.status()["role"] == "leader" for g in gateways), 30), "no leader"
    return sorted(gateways, key=lambda g: g.status()["role"] != "leader")


REASONS = collections.Counter()


def worked(code, text):
    if code != 200:
        REASONS[code, text[:110]] += 1
    return code == 200


def http_update(ip, n):
    change = {"zone": "mars.", "add": [f'u{n}-{ip[8:]}.mars. 300 IN TXT "{now()}"']}
    return worked(*call(ip, "POST", "/v1/updates", json.dumps(change) + "\n", 30))


def http_lookup(ip, n):
    return worked(*call(ip, "GET", "/v1/lookup?name=h0000000001.mars", seconds=30))


def tcp_lookup(ip, n):
    return bool(dns.query.tcp(dns.message.make_query("h0000000001.mars.", "A"), ip, 6).answer)


def tcp_miss(ip, n):
    return (
        b"ticket="
        in dns.query.tcp(
            dns.message.make_query(f"t{n}-{int(now())}-{ip[8:]}.earth.", "A", use_edns=0), ip, 6
        ).to_wire()
    )


def health(ip, n):
    return call(ip, "GET", "/healthz", seconds=1)[0] == 200


class Others:
    """Other clients: so many calls a second of each kind at each gateway, until `stop`. A row is (kind, number, sent, seconds, worked)."""

    def __init__(self, gateways, **rates):
        self.rows, self.stopped = [], False
        for kind, rate in rates.items():
            threading.Thread(target=self.pace, args=(gateways, kind, rate), daemon=True).start()

    def pace(self, gateways, kind, rate):
        began = now()
        for n in range(int(600 * rate * len(gateways))):
            time.sleep(max(0, began + n / rate / len(gateways) - now()))
            if self.stopped:
                return
            threading.Thread(
                target=self.one, args=(kind, gateways[n % len(gateways)], n), daemon=True
            ).start()

    def one(self, kind, gateway, n):
        sent = now()
        try:
            done = globals()[kind](gateway.ip, n)
        except (OSError, EOFError, dns.exception.DNSException):
            done = False
        self.rows.append((kind, gateway.number, sent, now() - sent, done))

    def stop(self):
        self.stopped = True

    def of(self, kind, a, b, *gateways):
        return [
            r
            for r in self.rows
            if r[0] == kind
            and a <= r[2] < b
            and (not gateways or r[1] in [g.number for g in gateways])
        ]

    def brief(self, a, b, *gateways):
        """For each kind: failed/made, and the median and the longest in ms."""

        def one(kind):
            rows = self.of(kind, a, b, *gateways)
            times = sorted(round(1000 * r[3]) for r in rows if r[4]) or [-1]
            return f"{kind} {sum(not r[4] for r in rows)}/{len(rows)} {times[len(times) // 2]}/{times[-1]}"

        return " | ".join(map(one, sorted({r[0] for r in self.rows})))


def line(load, a, b):
    c, each = load.between(a, b), 1000 * (b - a)
    return (
        f"{c['offered'] / each:4.0f}k offered {c['timely'] / each:4.0f}k on time ({100 * c['timely'] / max(1, c['offered']):6.2f}%), sent {c['sent'] / each:4.0f}k, "
        f"answers {'/'.join(str(round(c[f'at{n}'] / each)) for n in (1, 2, 3))}k, refusals {c['no1']}/{c['no2']}/{c['no3']}"
        + "".join(f", {k} {c[k]}" for k in ("wrong", "older", "skipped", "tickets") if c[k])
    )
