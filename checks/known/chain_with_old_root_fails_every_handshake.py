"""Input: A gateway serves HTTP and DNS over TLS. Its certificate is renewed by replacing the files. The new certificate is signed with SHA-256,
  and its chain file ends with the authority's root, as many authorities deliver it. That root is old, and signed itself with SHA-1.
Fault: Nobody checks a root's signature of itself (RFC 8446, 4.4.2.2), and `openssl verify` accepts the chain. The gateway takes the files on, and raises no alarm.
  But Java's PKIX key manager holds every certificate of a chain to the client's list of signature algorithms, and then offers no certificate at all.
  So clients that do not list SHA-1 fail every handshake, on both ports.
Right: A client that trusts the root still gets its answers: with the new certificate, or with the last one if the new one is refused.
Promises: O8; docs/reference/configuration.md, `[http_tls]`; docs/reference/dns-port.md, "DNS over TLS".
Cause: ServerTls.load uses KeyManagerFactory "PKIX", and tries no handshake with what it has loaded.
Run from the root of a checkout. Exits 1 while the fault is there. `--control` leaves the root out of the chain file."""
import sys

from rig import *
import http.client
import socket
import ssl
import struct

tools("openssl")
must(
    "openssl req -x509 -newkey rsa:2048 -sha1 -nodes -keyout root.key -out root.pem -days 900 -subj /CN=root 2>/dev/null"
)


def issue(more):
    must(
        f"""umask 077
      openssl req -x509 -newkey rsa:2048 -sha256 -nodes -keyout key.new -out leaf.pem -days 90 -subj /CN=gw.earth -CA root.pem -CAkey root.key \
        -addext subjectAltName=IP:{EARTH} -addext basicConstraints=CA:FALSE 2>/dev/null
      openssl verify -auth_level 2 -CAfile root.pem leaf.pem >/dev/null
      cat leaf.pem {more} > chain.new; mv key.new key.pem; mv chain.new chain.pem"""
    )


trusting = ssl.create_default_context(cafile="root.pem")
trusting.verify_flags &= ~ssl.VERIFY_X509_STRICT


def by_dns():
    query = dns.message.make_query("ns.earth.", "A").to_wire()
    with trusting.wrap_socket(
        socket.create_connection((EARTH, 853), 5), server_hostname=EARTH
    ) as connection:
        connection.sendall(struct.pack("!H", len(query)) + query)
        return bool(dns.message.from_wire(connection.recv(2000)[2:]).answer)


def by_http():
    connection = http.client.HTTPSConnection(EARTH, 8053, timeout=5, context=trusting)
    connection.request("GET", "/healthz")
    return connection.getresponse().status == 200


issue("")
init("earth", 1, EARTH, {"earth.": ""})
config = open("earth/earth-1.toml").read()
open("earth/earth-1.toml", "w").write(
    f'dns_tls = "{EARTH}:853"\n{config}\n[http_tls]\ncertificate = "{D}/chain.pem"\nkey = "{D}/key.pem"\n'
)
form("earth")
assert start("earth", EARTH).up, open("earth.log").read()
assert wait(by_dns, 10) and wait(by_http, 10), "the first certificate does not work"

issue("" if "--control" in sys.argv else "root.pem")
time.sleep(8)
works = [wait(way, 3) for way in (by_dns, by_http)]
judged = re.findall(r"HealthWatch - (.*)", open("earth.log").read())[-1:]
verdict(
    all(works),
    f"after the renewal DNS over TLS {'works' if works[0] else 'fails'}, and HTTPS {'works' if works[1] else 'fails'}; the log's last judgement is {judged}",
)
