from rig import *
import http.client
import json
import socket
import threading


def tok():
    return open("earth/operator.token").read().strip()


def conn():
    return http.client.HTTPConnection(EARTH, 8053, timeout=90)


def call(path, body=None, h={}, c=None, token=None):
    c = c or conn()
    c.request(
        "GET" if body is None else "POST",
        path,
        body,
        {"Authorization": "Bearer " + (token or tok()), **h},
    )
    r = c.getresponse()
    t = r.read()
    try:
        return r.status, json.loads(t)
    except Exception:
        return r.status, t


def stamp(c, last=None):
    t = time.monotonic()
    code, r = call("/v1/stamp", None, {"Interisland-Stamp": last} if last else {}, c)
    return f"{r['stamp']}, {int((time.monotonic()-t)*1000)}" if code == 200 else last


def stamped(path, body, renew=0.5):
    c = conn()
    s = stamp(c)
    done = threading.Event()

    def go(s=s):
        while not done.wait(renew):
            s = stamp(c, s)

    if renew:
        threading.Thread(target=go, daemon=True).start()
    try:
        return call(path, body, {"Interisland-Stamp": s})
    finally:
        done.set()


def line(add=(), delete=(), zone="earth."):
    return (json.dumps({"zone": zone, "add": list(add), "delete": list(delete)}) + "\n").encode()


def signed(name, ip, skew=0):
    m = dns.update.UpdateMessage("earth.", keyring=key())
    m.replace(name, 300, "A", ip)
    real = time.time
    time.time = lambda: real() + skew
    try:
        return m.to_wire()
    finally:
        time.time = real


def udp(w, src="127.0.8.1"):
    s = socket.socket(type=socket.SOCK_DGRAM)
    s.bind((src, 0))
    s.settimeout(10)
    s.sendto(w, (EARTH, 53))
    return dns.rcode.to_text(s.recv(4096)[3] & 15)


def seen(n):
    return [str(e) for r in ask(EARTH, n).answer for e in r]
