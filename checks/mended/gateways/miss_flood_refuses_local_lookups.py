"""Input: Three gateways on four cores. One host asks for 20,000 new remote names a second for 15 s, a third at each gateway, which is
under the limit for one address. Other hosts make 300 local lookups a second at each, and 21 updates a second in all.
Fault: Some percent of the local lookups are refused, with no gateway down.
Right: Under 0.1% are. The promise is that floods of misses shut out no other lookup.
Cause: Storing the tickets puts one gateway or another behind, and it then passes every query to a peer. UdpWorker.handOver does so before
it knows a miss from a held name. A passed miss keeps its place until its ticket comes, and once PassingRoom or Passing is full,
whatever comes next is refused, whoever sent it.
With --control the host asks for one missing name at the same rate. Needs root and cc. Run from the root of a checkout.
Exits 1 while the fault is there."""
from gray_rig import *

FLOOD = r"""#include <arpa/inet.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>
static double now(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec + t.tv_nsec / 1e9; }
int main(int count, char **words) {
  long rate = atol(words[1]), seconds = atol(words[2]), spread = atol(words[3]), n = 0;
  int out = socket(AF_INET, SOCK_DGRAM, 0);
  bind(out, (void *)&(struct sockaddr_in){AF_INET, 0, {inet_addr("10.4.0.200")}}, sizeof(struct sockaddr_in));
  for (double began = now(); now() - began < seconds; usleep(1000))
    for (; n < rate * (now() - began) && n < rate * seconds; n++) {
      char query[99] = {n >> 8, n, 1, 0, 0, 1};
      query[12] = sprintf(query + 13, "r%ld-%lx", rate, spread * n * 0x9e3779b97f4a7c15);
      memcpy(query + 13 + query[12], "\5earth\0\0\1\0\1", 11);
      sendto(out, query, 24 + query[12], 0, (void *)&(struct sockaddr_in){AF_INET, htons(53), {htonl(0x0a040001 + n % 3)}}, sizeof(struct sockaddr_in));
    }
}
"""
sp.run("cc -O2 -x c -o flood -", shell=True, input=FLOOD, text=True, check=True)
gateways = island()
must("ip addr add 10.4.0.200/16 dev lan")
phase("", gateways, 15, during=lambda: sh("./flood 3000 14 1"))  # so that no code is cold


def passed():
    return [
        int(float(re.search(r'"passed"} (\S+)', get(g.ip, "/metrics")[1])[1])) for g in gateways
    ]


before = passed()
seen = phase(
    "the flood", gateways, 15, during=lambda: sh(f"./flood 20000 15 {0 if CONTROL else 1}")
)
print("queries passed to a peer:", [b - a for a, b in zip(before, passed())])
refused, asked = seen.failed("lookup"), len(seen.of("lookup"))
verdict(
    refused < asked / 1000,
    f"{refused} of {asked} local lookups were refused; at the worst gateway {max(seen.late('lookup', g) for g in gateways):.1f}% "
    f"were late or refused in 10 s; {lost_tickets(gateways[0])} of {len(TICKETS)} tickets of other hosts were lost",
)
