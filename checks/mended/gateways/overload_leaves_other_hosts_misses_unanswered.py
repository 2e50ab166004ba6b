"""Input: A gateway on one core. 30,000 hosts ask for new remote names, more quickly than it gives tickets. Another host makes
  50 misses and 50 local lookups a second. With --one the flood comes from one address, and that passes.
Fault: The quiet host's local lookups are answered, and many of its misses get no reply at all: no ticket and no error.
Right: Its misses get a ticket or a refusal about as often as its local lookups get a reply.
Cause (by reading): WaitingMisses.isWorthRefusing has one count for all addresses.
With --control the flood asks for a local name, at the same rate.
Run from the root of a checkout, with cc and two cores. Exits 1 while the fault is there."""
import sys
from fleet_rig import *
import socket
import threading

FLOOD = r"""#define _GNU_SOURCE
#include <arpa/inet.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>
static double now(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec + t.tv_nsec / 1e9; }
int main(int count, char **words) {
  long rate = atol(words[1]), seconds = atol(words[2]), hosts = atol(words[3]), local = atol(words[4]), n = 0;
  int out = socket(AF_INET, SOCK_DGRAM, 0);
  struct sockaddr_in to = {AF_INET, htons(53), {inet_addr("127.0.1.1")}};
  for (double began = now(); now() - began < seconds; usleep(500))
    for (; n < rate * (now() - began) && n < rate * seconds; n++) {
      char query[99] = {n >> 8, n, 1, 0, 0, 1}, extra[CMSG_SPACE(sizeof(struct in_pktinfo))] = {0};
      query[12] = local ? sprintf(query + 13, "ns") : sprintf(query + 13, "r%ld-%lx", rate, n * 0x9e3779b97f4a7c15);
      memcpy(query + 13 + query[12], local ? "\5earth\0\0\1\0\1" : "\5venus\0\0\1\0\1", 11);
      struct msghdr message = {&to, sizeof to, &(struct iovec){query, 24 + query[12]}, 1, extra, sizeof extra};
      struct cmsghdr *from = CMSG_FIRSTHDR(&message);
      *from = (struct cmsghdr){CMSG_LEN(sizeof(struct in_pktinfo)), IPPROTO_IP, IP_PKTINFO};
      ((struct in_pktinfo *)CMSG_DATA(from))->ipi_spec_dst.s_addr = htonl(0x7f100001 + n % hosts);
      sendmsg(out, &message, 0);
    }
}
"""
sp.run("cc -O2 -x c -o flood -", shell=True, input=FLOOD, text=True, check=True)
RATE = next((int(word) for word in sys.argv if word.isdigit()), 50000)
HOSTS, cores = 1 if "--one" in sys.argv else 30000, sorted(os.sched_getaffinity(0))
assert len(cores) > 1, "one core"
os.sched_setaffinity(0, cores[:1])
federation({"earth": ({"earth.": ""}, ""), "venus": ({"venus.": ""}, "")}, [("earth", "venus")])
os.sched_setaffinity(0, cores[1:])
assert settled("earth", "ns.venus.").values
stop("venus")
must(f"./flood 3000 15 {HOSTS} 0; ./flood 20000 5 {HOSTS} 1")  # so that no code is cold
quiet, replies = socket.socket(type=socket.SOCK_DGRAM), {}
quiet.bind(("127.0.20.1", 0))


def listen():
    while True:
        reply = dns.message.from_wire(quiet.recv(4096))
        replies[reply.id] = Seen(reply).kind


threading.Thread(target=listen, daemon=True).start()
flood = bg(f"./flood {RATE} 12 {HOSTS} {int(CONTROL)}", "flood.log")
time.sleep(1)
for n in range(1000):
    quiet.sendto(
        dns.message.make_query(
            f"q{n}.venus." if n % 2 else "ns.earth.", "A", use_edns=0, id=n
        ).to_wire(),
        (IPS["earth"], 53),
    )
    time.sleep(0.01)
flood.wait()
time.sleep(5)
local, misses = ([replies.get(n, "no reply") for n in range(first, 1000, 2)] for first in (0, 1))


def counts(kinds):
    return {kind: kinds.count(kind) for kind in set(kinds)}


verdict(
    misses.count("no reply") <= local.count("no reply") + 50,
    f"the quiet host's misses got {counts(misses)}, and its local lookups {counts(local)}",
)
