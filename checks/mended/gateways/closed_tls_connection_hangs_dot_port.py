"""Input: a DNS over TLS client sends one query and closes the connection without waiting for the reply (TLS 1.2, an ordinary close_notify). That is done once for each worker.
  With --reset the clients use TLS 1.3, send signed queries, and are reset, as when a client is killed.
Fault: none besides. Each such close puts a dns-tls worker into an endless loop, at a full core. Its clients hang, and soon the whole port does, until a restart. /healthz is 200, with no alarm.
Right result: the connection is dropped, and other clients are answered.
Promise: D11, B15 over TLS; dns-port.md, "It has the rules and limits of TCP". No key is needed.
Cause: TcpConnection.closeChannel clears `outgoing` but not the count `unsent`, and the failed reply wakes the connection. write() then loops on `unsent > 0` with an empty buffer.
  On plain TCP that write throws, but TlsStream.write of an empty buffer never touches the closed channel.
--control: the clients read their replies before they close."""
from clients_rig import *
import ssl
import struct

RESET, CONTROL = "--reset" in sys.argv, "--control" in sys.argv
must(
    f"openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout k.pem -out c.pem -subj /CN=gw -addext subjectAltName=IP:{EARTH} -days 2 2>/dev/null"
)
init("earth", 1, EARTH, {"earth.": ""})
config = pathlib.Path("earth/earth-1.toml")
config.write_text(
    f'dns_tls = "{EARTH}:853"\n{config.read_text()}\n[http_tls]\ncertificate = "{D}/c.pem"\nkey = "{D}/k.pem"\n'
)
form("earth")
node = start("earth", EARTH)
assert node.up
trust = ssl.create_default_context(cafile="c.pem")
leaving = ssl.create_default_context(cafile="c.pem")
leaving.maximum_version = ssl.TLSVersion.TLSv1_3 if RESET else ssl.TLSVersion.TLSv1_2
query = dns.message.make_query("ns.earth.", "A")


def answered():
    try:
        return bool(dns.query.tls(query, EARTH, 3, ssl_context=trust, server_hostname=EARTH).answer)
    except dns.exception.Timeout:
        return False


def leave():
    client = leaving.wrap_socket(socket.create_connection((EARTH, 853), 3), server_hostname=EARTH)
    client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    own, count = dns.message.make_query("ns.earth.", "A"), 20 if RESET else 1
    if RESET:
        own.use_tsig(key())
        client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    wire = own.to_wire()
    if not RESET and not CONTROL:
        client.setsockopt(
            socket.IPPROTO_TCP, socket.TCP_CORK, 1
        )  # the close follows the query at once
    client.sendall((struct.pack("!H", len(wire)) + wire) * count)
    if CONTROL:
        reader = client.makefile("rb")
        for _ in range(count):
            reader.read(struct.unpack("!H", reader.read(2))[0])
        reader.close()
    elif RESET:
        client.recv(10)
    if not RESET:
        client.unwrap()
    client.close()


def cpu():
    return sum(
        map(int, open(f"/proc/{node.pid}/stat").read().rsplit(")")[-1].split()[11:13])
    ) / os.sysconf("SC_CLK_TCK")


assert all(answered() for _ in range(4))
left = hung = 0
while left < (3000 if RESET else 4) and hung < 4:
    left += 1
    try:
        leave()
    except TimeoutError:
        hung += 1
    except OSError:
        pass
time.sleep(12)  # past the limit on idle connections
before = cpu()
time.sleep(2)
cores = (cpu() - before) / 2
good = sum(answered() for _ in range(4))
status = sh(
    f"curl -s --noproxy '*' --cacert c.pem -o /dev/null -w '%{{http_code}}' https://{EARTH}:8053/healthz"
)
verdict(
    good == 4,
    f"after {left} such clients, {good} of 4 later TLS lookups are answered; the idle gateway uses {cores:.1f} cores; /healthz gives {status}",
)
