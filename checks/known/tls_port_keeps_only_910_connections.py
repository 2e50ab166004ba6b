"""Input: A gateway serves DNS over TLS with an RSA certificate and its issuer's. 1,200 hosts, each at its own address, connect one after another.
  Each asks one question, keeps its connection, and asks again every few seconds, as a phone with Private DNS does.
Fault: Each connection is charged 36 KiB for its TLS engine, out of the 32 MiB that are meant for requests and unsent replies. So there is room for 910, and not 2,048.
  Past that, each new host costs another its connection, which is chosen by size and not by idleness.
Right: All 1,200 hosts keep their connections and get their answers, as they do over plain TCP.
Promises: D11 and L3; docs/reference/dns-port.md: "It has the rules and limits of TCP", which are 2,048 connections, past which "the idlest is closed".
Cause: TlsStream.heldBytes adds ENGINE_BYTES to what TcpConnection.chargeBuffers charges against TcpListener.MAX_HELD_BYTES, and ConnectionBudget.settle evicts by size.
Run from the root of a checkout. Exits 1 while the fault is there. With `--control` the hosts use plain TCP."""
import sys

from rig import *
import asyncio
import resource
import ssl
import struct

HOSTS, PLAIN = 1200, "--control" in sys.argv
tools("openssl")
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
assert resource.getrlimit(resource.RLIMIT_NOFILE)[0] > 2 * HOSTS, "too few files may be open"
must(
    f"""umask 077
  openssl req -x509 -newkey rsa:2048 -nodes -keyout issuer.key -out issuer.pem -days 900 -subj /CN=issuer 2>/dev/null
  openssl req -x509 -newkey rsa:2048 -nodes -keyout key.pem -out leaf.pem -days 90 -subj /CN=gw.earth -CA issuer.pem -CAkey issuer.key \\
    -addext subjectAltName=IP:{EARTH} -addext basicConstraints=CA:FALSE 2>/dev/null
  cat leaf.pem issuer.pem > chain.pem"""
)
init("earth", 1, EARTH, {"earth.": ""})
config = open("earth/earth-1.toml").read()
open("earth/earth-1.toml", "w").write(
    f'dns_tls = "{EARTH}:853"\n{config}\n[http_tls]\ncertificate = "{D}/chain.pem"\nkey = "{D}/key.pem"\n'
)
form("earth")
assert start("earth", EARTH).up and wait(lambda: "serves DNS" in open("earth.log").read()), open(
    "earth.log"
).read()

trusting = ssl.create_default_context(cafile="issuer.pem")
trusting.verify_flags &= ~ssl.VERIFY_X509_STRICT
QUERY = dns.message.make_query("ns.earth.", "A").to_wire()
never_answered, cut_off = [], []


async def host(number, first):
    answers = 0
    try:
        reader, writer = await asyncio.open_connection(
            EARTH,
            53 if PLAIN else 853,
            ssl=None if PLAIN else trusting,
            local_addr=(f"127.20.{number // 250}.{number % 250 + 1}", 0),
        )
        while True:
            writer.write(struct.pack("!H", len(QUERY)) + QUERY)
            await reader.readexactly(struct.unpack("!H", await reader.readexactly(2))[0])
            answers += 1
            first.set()
            await asyncio.sleep(3)
    except (OSError, EOFError):
        (cut_off if answers else never_answered).append(number)
        first.set()


async def crowd():
    hosts = []
    for number in range(HOSTS):
        first = asyncio.Event()
        hosts.append(asyncio.create_task(host(number, first)))
        await asyncio.wait_for(first.wait(), 20)
    await asyncio.sleep(4)


asyncio.run(crowd())
failed = never_answered + cut_off
verdict(
    not failed,
    f"of {HOSTS} hosts, {len(never_answered)} got no answer"
    + (f", from number {never_answered[0] + 1} on," if never_answered else ",")
    + f" and {len(cut_off)} were cut off later",
)
