#include "client.h"
#include "text.h"
#include <arpa/inet.h>
#include <errno.h>
#include <linux/sock_diag.h>
#include <math.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/prctl.h>
#include <time.h>

// A lookup is known by its socket and its DNS ID. Many sockets spread the load over a server's
// workers, and keep an ID from coming round for seconds.
enum { SOCKETS = 32, IDS = 1 << 16, BATCH = 64, TIMERS = SOCKETS * IDS };
enum { PREFETCHED_FACTS = 4, MAX_FAULTS_SHOWN = 10, RECEIVE_BUFFER_BYTES = 4 << 20 };

#define BEHIND_AFTER (5 * MILLISECOND)
#define LAST_WAIT SECOND

struct lookup {
  const struct question *question;
  int64_t due;
  uint32_t source; // 0 for our own address
  uint32_t floor;  // the newest serial of its zone that any thread had received before it was sent
  uint8_t first_target, stride, attempts;
  bool miss, answered, in_flight;
};

// The patience is constant, so timers expire in the order in which they are set.
struct timer {
  int64_t deadline;
  uint32_t lookup, attempts;
};

struct batch {
  struct mmsghdr messages[BATCH];
  struct iovec parts[BATCH];
  struct sockaddr_in addresses[BATCH];
  _Alignas(struct cmsghdr) uint8_t controls[BATCH][CMSG_SPACE(sizeof(struct in_pktinfo))];
  uint8_t bytes[BATCH][MAX_REPLY];
};

struct client {
  struct run *run;
  struct second *tally;
  int poller, sockets[SOCKETS], turn, in_flight;
  uint16_t next_id[SOCKETS];
  struct lookup lookups[SOCKETS * IDS];
  struct timer timers[TIMERS];
  uint64_t timers_set, timers_done, random;
  size_t next_question;
  int64_t now;
  double next_due;
  struct batch in, out;
  int out_count, out_socket;
};

int64_t monotonic(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * SECOND + time.tv_nsec;
}

// SplitMix64, as a number from 0 to just under 1.
static double uniform(struct client *client) {
  uint64_t bits = client->random += 0x9e3779b97f4a7c15;
  bits = (bits ^ bits >> 30) * 0xbf58476d1ce4e5b9;
  bits = (bits ^ bits >> 27) * 0x94d049bb133111eb;
  return ((bits ^ bits >> 31) >> 11) * 0x1p-53;
}

static void count(struct client *client, int64_t time, enum counter counter) {
  client->tally[time / SECOND].counters[counter]++;
}

static const struct sockaddr_in *target_of(const struct run *run, const struct lookup *lookup) {
  int steps = (lookup->attempts - 1) * lookup->stride;
  return &run->targets[(lookup->first_target + steps) % run->target_count];
}

static void flush(struct client *client) {
  for (int done = 0; done < client->out_count;) {
    int sent = sendmmsg(client->sockets[client->out_socket], client->out.messages + done,
                        client->out_count - done, 0);
    if (sent < 0 && errno != EINTR)
      die("sending", strerror(errno));
    done += sent > 0 ? sent : 0;
  }
  client->out_count = 0;
}

static size_t write_query(uint8_t *bytes, uint16_t id, const struct question *question, bool edns) {
  static const uint8_t opt[] = {0, 0, TYPE_OPT, 1232 >> 8, 1232 & 0xff, 0, 0, 0, 0, 0, 0};
  const uint8_t header[HEADER_BYTES] = {id >> 8, id, 1, 0, 0, 1, 0, 0, 0, 0, 0, edns};
  uint8_t *end = mempcpy(mempcpy(bytes, header, sizeof header), question->wire, question->length);
  return (uint8_t *)mempcpy(end, opt, edns ? sizeof opt : 0) - bytes;
}

static void attempt(struct client *client, uint32_t index) {
  const struct run *run = client->run;
  struct lookup *lookup = &client->lookups[index];
  if (client->out_count == BATCH || client->out_socket != (int)(index / IDS))
    flush(client);
  client->out_socket = index / IDS;
  if (lookup->attempts++)
    count(client, lookup->due, RETRIES);
  int at = client->out_count++;
  struct batch *out = &client->out;
  struct msghdr *message = &out->messages[at].msg_hdr;
  out->parts[at].iov_len = write_query(out->bytes[at], index, lookup->question, run->edns);
  out->addresses[at] = *target_of(run, lookup);
  message->msg_controllen = lookup->source ? sizeof out->controls[at] : 0;
  if (lookup->source) {
    struct in_pktinfo from = {.ipi_spec_dst = {htonl(lookup->source)}};
    struct cmsghdr *control = CMSG_FIRSTHDR(message);
    *control = (struct cmsghdr){CMSG_LEN(sizeof from), IPPROTO_IP, IP_PKTINFO};
    memcpy(CMSG_DATA(control), &from, sizeof from);
  }
  if (client->timers_set - client->timers_done == TIMERS)
    die("the generator", "has too many lookups in flight; give it more threads");
  client->timers[client->timers_set++ % TIMERS] =
      (struct timer){client->now + run->patience, index, lookup->attempts};
}

static void settle(struct client *client, struct lookup *lookup) {
  client->in_flight -= lookup->in_flight;
  lookup->in_flight = false;
}

static void begin(struct client *client, int socket, int64_t due) {
  struct run *run = client->run;
  uint32_t index = socket * IDS + client->next_id[socket]++;
  struct lookup *lookup = &client->lookups[index];
  settle(client, lookup);
  // Each host has its own order of servers, so a dead one's share spreads over the rest.
  *lookup = (struct lookup){.due = due,
                            .first_target = uniform(client) * run->target_count,
                            .stride = 1 + uniform(client) * (run->target_count - 1),
                            .miss = uniform(client) < run->miss_share,
                            .in_flight = true};
  if (lookup->miss) {
    lookup->question = &run->misses.all[(size_t)(uniform(client) * run->misses.count)];
    if (run->miss_sources)
      lookup->source = run->first_miss_source + uniform(client) * run->miss_sources;
  } else {
    lookup->question = &run->lookups.all[client->next_question++ % run->lookups.count];
  }
  lookup->floor = run->newest_serial[lookup->question->zone];
  client->in_flight++;
  client->tally[due / SECOND].shares[lookup->first_target][lookup->miss].sent++;
  if (client->now - due > BEHIND_AFTER)
    count(client, due, BEHIND);
  attempt(client, index);
}

// When the next lookup is due: Poisson arrivals, or in a closed loop as soon as there is room.
static int64_t next_due(const struct client *client) {
  if (!client->run->outstanding)
    return client->next_due;
  return client->in_flight < client->run->outstanding ? client->now : INT64_MAX;
}

static void send_due(struct client *client, int64_t end) {
  const struct run *run = client->run;
  int socket = client->turn++ % SOCKETS;
  client->turn %= SOCKETS;
  for (int i = 0; i < BATCH && next_due(client) <= client->now && next_due(client) < end; i++) {
    begin(client, socket, next_due(client));
    client->next_due -= log(1 - uniform(client)) * SECOND * run->threads / run->rate;
  }
}

static void expire_timers(struct client *client) {
  for (; client->timers_done < client->timers_set; client->timers_done++) {
    struct timer timer = client->timers[client->timers_done % TIMERS];
    struct lookup *lookup = &client->lookups[timer.lookup];
    if (!lookup->in_flight || lookup->attempts != timer.attempts)
      continue;
    if (timer.deadline > client->now)
      return;
    if (lookup->attempts < client->run->attempts)
      attempt(client, timer.lookup);
    else
      settle(client, lookup);
  }
}

static void show_fault(struct client *client, const struct lookup *lookup, enum counter counter,
                       const char *fault, const uint8_t *reply, size_t length) {
  count(client, lookup->due, counter);
  bool promised = counter != OLDER_SERIALS || !client->run->allow_unstated;
  if (!promised || client->run->faults_shown++ >= MAX_FAULTS_SHOWN)
    return;
  flockfile(stderr);
  fprintf(stderr, "%s type %d at %.3f s: %s: ", lookup->question->text, lookup->question->type,
          (double)client->now / SECOND, fault);
  for (size_t i = 0; i < length; i++)
    fprintf(stderr, "%02x", reply[i]);
  fprintf(stderr, "\n");
  funlockfile(stderr);
}

static void note_serial(_Atomic uint32_t *newest, uint32_t serial) {
  for (uint32_t known = *newest; known < serial;)
    atomic_compare_exchange_weak(newest, &known, serial);
}

static void note_ticket(const struct run *run, const struct lookup *lookup, const char *ticket) {
  char source[INET_ADDRSTRLEN];
  inet_ntop(AF_INET, &(struct in_addr){htonl(lookup->source)}, source, sizeof source);
  if (run->tickets)
    fprintf(run->tickets, "%s %s %s\n", source, lookup->question->text, ticket);
}

static uint32_t index_of(int socket, const uint8_t *reply) {
  return socket * IDS + (reply[0] << 8 | reply[1]);
}

// Every reply is judged, also one to a lookup that another target has already answered.
static void take(struct client *client, int socket, const struct sockaddr_in *from,
                 const uint8_t *reply, size_t length) {
  struct run *run = client->run;
  uint32_t index = index_of(socket, reply);
  struct lookup *lookup = &client->lookups[index];
  if (!lookup->question || !replies_to(lookup->question, reply, length)) {
    count(client, client->now, STRAYS);
    return;
  }
  struct verdict verdict = check(lookup->question, reply, length, run->allow_unstated);
  if (verdict.outcome == REFUSED) {
    count(client, lookup->due, REFUSALS);
    const struct sockaddr_in *asked = target_of(run, lookup);
    if (lookup->in_flight && lookup->attempts < run->attempts &&
        from->sin_port == asked->sin_port && from->sin_addr.s_addr == asked->sin_addr.s_addr)
      attempt(client, index);
    return;
  }
  if (verdict.outcome == WRONG) {
    show_fault(client, lookup, WRONG_ANSWERS, verdict.fault, reply, length);
  } else if (verdict.outcome == PENDING && !lookup->miss) {
    show_fault(client, lookup, WRONG_ANSWERS, "a ticket for a name that is held", reply, length);
  } else if (verdict.outcome == PENDING) {
    note_ticket(run, lookup, verdict.ticket);
  } else if (verdict.stated && verdict.serial < lookup->floor) {
    show_fault(client, lookup, OLDER_SERIALS, "older than a serial already seen", reply, length);
  } else if (verdict.stated) {
    note_serial(&run->newest_serial[lookup->question->zone], verdict.serial);
  }
  if (!lookup->answered) {
    lookup->answered = true;
    settle(client, lookup);
    tally_answer(client->tally, lookup->first_target, lookup->miss, lookup->due, client->now);
    if (verdict.outcome == PENDING || verdict.stale)
      count(client, lookup->due, verdict.outcome == PENDING ? TICKETS : STALE);
  }
}

// Follows the pointers that judging will follow, a step at a time for the whole batch, so that
// their cache misses overlap.
static void prefetch(const struct client *client, int socket, int replies) {
  const struct node *nodes[BATCH];
  const struct fact *facts[BATCH];
  __asm__ volatile(""); // or GCC drops the whole function as having no effect
  for (int at = 0; at < replies; at++) {
    const struct question *question =
        client->lookups[index_of(socket, client->in.bytes[at])].question;
    nodes[at] = question ? question->node : NULL;
    __builtin_prefetch(nodes[at]);
  }
  for (int at = 0; at < replies; at++)
    __builtin_prefetch(facts[at] = nodes[at] ? nodes[at]->facts : NULL);
  for (int depth = 0; depth < PREFETCHED_FACTS; depth++)
    for (int at = 0; at < replies; at++)
      if (facts[at])
        __builtin_prefetch(facts[at] = facts[at]->next);
}

static void receive(struct client *client, int socket) {
  struct batch *in = &client->in;
  int replies = recvmmsg(client->sockets[socket], in->messages, BATCH, MSG_DONTWAIT, NULL);
  if (replies <= 0)
    return;
  client->now = monotonic() - client->run->start;
  prefetch(client, socket, replies);
  for (int at = 0; at < replies; at++)
    take(client, socket, &in->addresses[at], in->bytes[at], in->messages[at].msg_len);
}

// On loopback a server's own thread delivers each reply. If the socket were in an epoll set, that
// thread would also fight this one for the set's lock, and the server would be charged for it.
static void receive_from_all(struct client *client) {
  for (int socket = 0; socket < SOCKETS; socket++)
    receive(client, socket);
}

static void await_and_receive(struct client *client, int64_t wait) {
  struct epoll_event ready[SOCKETS];
  struct timespec timeout = {0, wait < 0 ? 0 : wait};
  int sockets = epoll_pwait2(client->poller, ready, SOCKETS, &timeout, NULL);
  for (int i = 0; i < sockets; i++)
    receive(client, ready[i].data.u32);
}

static int64_t earlier(int64_t a, int64_t b) { return a < b ? a : b; }

void *client_run(void *argument) {
  struct client *client = argument;
  struct run *run = client->run;
  prctl(PR_SET_TIMERSLACK, 1);
  for (int64_t end = run->end; client->now < end + LAST_WAIT; end = run->end) {
    client->now = monotonic() - run->start;
    send_due(client, end);
    expire_timers(client);
    flush(client);
    int64_t wake = client->now + 10 * MILLISECOND;
    if (next_due(client) < end)
      wake = earlier(wake, next_due(client));
    if (client->timers_done < client->timers_set)
      wake = earlier(wake, client->timers[client->timers_done % TIMERS].deadline);
    if (run->spin)
      receive_from_all(client);
    else
      await_and_receive(client, wake - (monotonic() - run->start));
    flush(client);
  }
  for (int i = 0; i < SOCKETS; i++) {
    uint32_t memory[SK_MEMINFO_VARS] = {0};
    getsockopt(client->sockets[i], SOL_SOCKET, SO_MEMINFO, memory, &(socklen_t){sizeof memory});
    run->replies_dropped += memory[SK_MEMINFO_DROPS];
  }
  return NULL;
}

static void prepare(struct batch *batch, bool sending) {
  for (int i = 0; i < BATCH; i++) {
    batch->parts[i] = (struct iovec){batch->bytes[i], MAX_REPLY};
    batch->messages[i].msg_hdr =
        (struct msghdr){.msg_name = &batch->addresses[i],
                        .msg_namelen = sizeof batch->addresses[i],
                        .msg_iov = &batch->parts[i],
                        .msg_iovlen = 1,
                        .msg_control = sending ? batch->controls[i] : NULL};
  }
}

struct client *client_new(struct run *run, int index, struct second *tally) {
  struct client *client = zeroed(1, sizeof *client);
  client->run = run;
  client->tally = tally;
  client->random = run->seed << 32 | index;
  client->next_question = run->lookups.count / run->threads * index;
  client->poller = epoll_create1(0);
  for (int i = 0; i < SOCKETS; i++) {
    int fd = client->sockets[i] = socket(AF_INET, SOCK_DGRAM, 0);
    // Datagrams that may not be fragmented need no IP ID, a counter that all threads would share.
    setsockopt(fd, IPPROTO_IP, IP_MTU_DISCOVER, &(int){IP_PMTUDISC_DO}, sizeof(int));
    struct epoll_event event = {EPOLLIN, {.u32 = i}};
    if (fd < 0 ||
        setsockopt(fd, SOL_SOCKET, SO_RCVBUF, &(int){RECEIVE_BUFFER_BYTES}, sizeof(int)) ||
        (!run->spin && epoll_ctl(client->poller, EPOLL_CTL_ADD, fd, &event)))
      die("opening a socket", strerror(errno));
  }
  prepare(&client->in, false);
  prepare(&client->out, true);
  return client;
}
