// Sends UDP lookups at an uneven rate from 16 addresses, and records each
// lookup and each reply. A lookup goes to the next gateway after 20 ms of
// silence or a refusal, tries each once, and ends after 2 s. Usage: lookups
// QUESTIONS MIX RATES OUT_PREFIX FIRST_SOURCE ADDRESS:PORT...
// RATES has the rate of each tenth of a second.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <time.h>
#include <unistd.h>

enum {
  SOCKETS = 16,
  RING = SOCKETS << 16,
  NODES = 5,
  ZONES = 6,
  RETRY_US = 20000,
  GIVE_UP_US = 2000000
};

// Times are microseconds of CLOCK_MONOTONIC. record.py reads both layouts.
typedef struct {
  int64_t due;
  int32_t latency, send_lag; // the latency is -1 without an answer
  uint32_t question;
  uint8_t first, tries, refusals, pad;
} Lookup;
typedef struct {
  int64_t sent, received;
  uint32_t question, digest, zones[ZONES][2];
  uint16_t ttl;
  uint8_t rcode, error, count, node, source, flags,
      ticket[16]; // error: the Extended DNS Error or 255; rcode 254: TC; 255:
                  // malformed
} Reply;

static struct {
  Lookup l;
  int64_t sent[NODES], last;
} ring[RING];
static struct {
  int64_t at;
  uint32_t slot;
} timers[RING];
static uint64_t timer_head, timer_tail;
static uint8_t **packets;
static int sockets[SOCKETS], nodes;
static struct sockaddr_in address[NODES];
static uint32_t crc_table[256];

static int64_t now(void) {
  struct timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return t.tv_sec * 1000000LL + t.tv_nsec / 1000;
}

static FILE *open_file(const char *prefix, const char *suffix,
                       const char *mode) {
  char path[4096];
  snprintf(path, sizeof path, "%s%s", prefix, suffix);
  FILE *file = fopen(path, mode);
  if (!file)
    perror(path), exit(1);
  return file;
}

static void *slurp(const char *path, size_t *size) {
  FILE *file = open_file(path, "", "rb");
  fseek(file, 0, SEEK_END), *size = ftell(file), rewind(file);
  void *data = malloc(*size);
  if (fread(data, 1, *size, file) != *size)
    exit(1);
  return data;
}

static uint32_t crc(const uint8_t *p, int size) {
  uint32_t c = ~0u;
  while (size--)
    c = crc_table[(c ^ *p++) & 255] ^ c >> 8;
  return ~c;
}

static uint32_t be(const uint8_t *p, int size) {
  return size ? be(p, size - 1) << 8 | p[size - 1] : 0;
}

// Appends the name at `at` to out, and returns the offset after it, or -1.
static int expand(const uint8_t *m, int size, int at, uint8_t *out, int *used) {
  for (int end = 0, steps = 0; at < size && steps < 64; steps++) {
    if (m[at] >= 0xC0) {
      if (!end)
        end = at + 2;
      at = be(m + at, 2) & 0x3FFF;
      continue;
    }
    memcpy(out + *used, m + at, m[at] + 1), *used += m[at] + 1;
    if (!m[at])
      return end ? end : at + 1;
    at += m[at] + 1;
  }
  return -1;
}

static int summarise(const uint8_t *m, int size, int at, Reply *r) {
  int answers = be(m + 6, 2), all = answers + be(m + 8, 2) + be(m + 10, 2),
      zones = 0;
  r->rcode = m[2] & 2 ? 254 : m[3] & 15, r->count = answers, r->error = 255,
  r->flags = m[3] & 0xF0;
  for (int i = 0; i < all; i++) {
    uint8_t text[32768];
    int used = 0;
    if ((at = expand(m, size, at, text, &used)) < 0 || at + 10 > size)
      return -1;
    int type = be(m + at, 2), data = at + 10, end = data + be(m + at + 8, 2);
    if (end > size)
      return -1;
    if (type != 41 && be(m + at + 4, 4) > r->ttl)
      r->ttl = be(m + at + 4, 4);
    if (i < answers) {
      int plain = type == 5 ? 0 : end - data;
      memcpy(text + used, m + at, 2), memcpy(text + used + 2, m + data, plain),
          used += 2 + plain;
      if (type == 5 && expand(m, size, data, text, &used) < 0)
        return -1;
      r->digest += crc(text, used);
    } else if (type == 6 && zones < ZONES) {
      r->zones[zones][0] = crc(text, used),
      r->zones[zones++][1] = be(m + end - 20, 4);
    } else if (type == 41) {
      for (int o = data; o + 6 <= end; o += 4 + be(m + o + 2, 2)) {
        if (be(m + o, 2) == 15)
          r->error = be(m + o + 4, 2);
        if (r->error == 22 && !memcmp(m + o + 6, "pending ticket=", 15))
          for (int k = 0; k < 16; k++) {
            char pair[3] = {m[o + 21 + 2 * k], m[o + 22 + 2 * k], 0};
            r->ticket[k] = strtol(pair, NULL, 16);
          }
      }
    }
    at = end;
  }
  return 0;
}

static void try_next(uint32_t slot) {
  Lookup *l = &ring[slot].l;
  if (l->latency >= 0 || l->tries == nodes)
    return;
  int node = (l->first + l->tries++) % nodes;
  uint8_t *packet = packets[l->question];
  packet[1] = slot >> 12, packet[2] = slot >> 4;
  ring[slot].last = ring[slot].sent[node] = now();
  sendto(sockets[slot & 15], packet + 1, packet[0], 0, (void *)&address[node],
         sizeof *address);
  timers[timer_tail % RING].at = ring[slot].last + RETRY_US,
                      timers[timer_tail++ % RING].slot = slot;
}

static void receive(int index, FILE *replies) {
  uint8_t m[2048];
  struct sockaddr_in from;
  socklen_t from_size = sizeof from;
  for (int n = 0, size;
       n < 256 && (size = recvfrom(sockets[index], m, 1500, 0, (void *)&from,
                                   &from_size)) >= 12;
       n++) {
    uint32_t slot = be(m, 2) << 4 | index;
    Lookup *l = &ring[slot].l;
    int node = 0, question_size = packets[l->question][0] - 23;
    while (node < nodes && memcmp(&from, &address[node], 8))
      node++;
    if (node == nodes || !ring[slot].sent[node] ||
        memcmp(m + 12, packets[l->question] + 13, question_size))
      continue;
    Reply r = {.sent = ring[slot].sent[node],
               .received = now(),
               .question = l->question,
               .node = node,
               .source = index};
    if (summarise(m, size, 12 + question_size, &r))
      r.rcode = 255;
    fwrite(&r, sizeof r, 1, replies);
    if (r.received - l->due > GIVE_UP_US)
      continue;
    if (r.rcode == 0 || r.rcode == 3 || r.error == 22) {
      if (l->latency < 0)
        l->latency = r.received - l->due;
    } else {
      l->refusals++;
      if (r.sent == ring[slot].last)
        try_next(slot);
    }
  }
}

int main(int argc, char **argv) {
  if (argc < 7 || argc > 6 + NODES) {
    fputs("usage: lookups QUESTIONS MIX RATES OUT SOURCE GATEWAY...\n", stderr);
    return 2;
  }
  for (uint32_t i = 0; i < 256; i++) {
    crc_table[i] = i;
    for (int k = 0; k < 8; k++)
      crc_table[i] = crc_table[i] >> 1 ^ (crc_table[i] & 1 ? 0xEDB88320 : 0);
  }
  size_t size, mix_size, rates_size, count = 0;
  uint8_t *questions = slurp(argv[1], &size);
  uint32_t *mix = slurp(argv[2], &mix_size),
           *rates = slurp(argv[3], &rates_size);
  packets = malloc(size);
  for (size_t at = 0; at < size; at += questions[at] + 1)
    packets[count++] = questions + at;
  FILE *lookups = open_file(argv[4], ".lookups", "wb"),
       *replies = open_file(argv[4], ".replies", "wb");
  for (; nodes < argc - 6; nodes++) {
    char *port = argv[6 + nodes], *host = strsep(&port, ":");
    address[nodes] = (struct sockaddr_in){
        AF_INET, htons(atoi(port)), {inet_addr(host)}, {0}};
  }
  uint32_t source = inet_network(argv[5]);
  int poller = epoll_create1(0), buffer = 32 << 20;
  for (int i = 0; i < SOCKETS; i++) {
    struct sockaddr_in own = {AF_INET, 0, {htonl(source + i)}, {0}};
    sockets[i] = socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0);
    if (bind(sockets[i], (void *)&own, sizeof own))
      return perror("bind"), 1;
    setsockopt(sockets[i], SOL_SOCKET, SO_RCVBUF, &buffer, sizeof buffer);
    epoll_ctl(poller, EPOLL_CTL_ADD, sockets[i],
              &(struct epoll_event){EPOLLIN, {.u32 = i}});
  }
  memset(ring, 0, sizeof ring), memset(timers, 0, sizeof timers);
  uint64_t begun = 0, ended = 0;
  int64_t start = now(), length = rates_size / 4 * 100000;
  for (double offset = 0; offset < length || ended < begun;) {
    int64_t t = now();
    for (int n = 0; n < 256 && offset < length && start + offset <= t;
         n++, begun++) {
      uint32_t slot = begun % RING;
      int64_t due = start + offset;
      memset(&ring[slot], 0, sizeof *ring);
      ring[slot].l =
          (Lookup){due,           -1, t - due, mix[begun % (mix_size / 4)],
                   begun % nodes, 0,  0,       0};
      try_next(slot);
      offset += 1e6 / rates[(size_t)offset / 100000];
    }
    struct epoll_event ready[SOCKETS];
    int events = epoll_wait(poller, ready, SOCKETS, 0);
    for (int i = 0; i < events; i++)
      receive(ready[i].data.u32, replies);
    for (; timer_head < timer_tail && timers[timer_head % RING].at <= t;
         timer_head++) {
      uint32_t slot = timers[timer_head % RING].slot;
      if (ring[slot].last + RETRY_US <= t)
        try_next(slot);
    }
    for (; ended < begun && ring[ended % RING].l.due + GIVE_UP_US < t; ended++)
      fwrite(&ring[ended % RING].l, sizeof(Lookup), 1, lookups);
    if (events <= 0)
      usleep(150);
  }
  return fclose(lookups) | fclose(replies);
}
