// Answers each query with itself, padded to a given size. No server on sockets
// can do less work, so its rate is their limit. The arguments are ADDRESS PORT
// RCODE BYTES.

#include <arpa/inet.h>
#include <err.h>
#include <stdlib.h>
#include <sys/socket.h>

enum { BATCH = 256, MAX_BYTES = 1232, QR = 0x80 };

static unsigned char datagrams[BATCH][MAX_BYTES];
static struct sockaddr_in senders[BATCH];
static struct iovec vectors[BATCH];
static struct mmsghdr messages[BATCH];

int main(int count, char **arguments) {
  if (count != 5 || atoi(arguments[4]) < 1 || atoi(arguments[4]) > MAX_BYTES) {
    errx(2, "usage: ADDRESS PORT RCODE BYTES");
  }
  struct sockaddr_in own = {.sin_family = AF_INET,
                            .sin_port = htons(atoi(arguments[2])),
                            .sin_addr = {inet_addr(arguments[1])}};
  int port = socket(AF_INET, SOCK_DGRAM, 0);
  int rcode = atoi(arguments[3]);
  int buffer = 3 << 20;
  int unfragmented = IP_PMTUDISC_PROBE;
  if (setsockopt(port, SOL_SOCKET, SO_RCVBUF, &buffer, sizeof buffer) ||
      setsockopt(port, IPPROTO_IP, IP_MTU_DISCOVER, &unfragmented,
                 sizeof unfragmented) ||
      bind(port, (struct sockaddr *)&own, sizeof own)) {
    err(2, "cannot listen");
  }
  for (int i = 0; i < BATCH; i++) {
    vectors[i] = (struct iovec){datagrams[i], atoi(arguments[4])};
    messages[i].msg_hdr = (struct msghdr){.msg_name = &senders[i],
                                          .msg_namelen = sizeof own,
                                          .msg_iov = &vectors[i],
                                          .msg_iovlen = 1};
  }
  for (;;) {
    int received = recvmmsg(port, messages, BATCH, MSG_WAITFORONE, NULL);
    for (int i = 0; i < received; i++) {
      datagrams[i][2] |= QR;
      datagrams[i][3] = rcode;
    }
    if (received > 0) {
      sendmmsg(port, messages, received, 0);
    }
  }
}
