// One thread's share of the hosts: it sends lookups on schedule, retries, and has replies judged.
#pragma once
#include "check.h"
#include "tally.h"
#include <netinet/in.h>
#include <stdatomic.h>
#include <stdio.h>

struct questions {
  struct question *all;
  size_t count;
};

// Shared by all threads. Only the atomic fields change during the run.
struct run {
  struct sockaddr_in targets[MAX_TARGETS];
  int target_count, threads, attempts;
  double rate;     // open loop: lookups a second
  int outstanding; // closed loop, if not 0: lookups that each thread keeps in flight
  int64_t patience;
  struct questions lookups, misses;
  double miss_share;
  uint32_t first_miss_source;
  uint32_t miss_sources; // how many addresses misses come from; 0 for our own
  bool spin;             // never sleep, so that no server pays for waking its client
  bool edns, allow_unstated;
  uint64_t seed;
  FILE *tickets;

  int64_t start; // on the monotonic clock
  _Atomic int64_t end;
  _Atomic uint32_t newest_serial[MAX_ZONES];
  atomic_uint faults_shown, replies_dropped;
};

struct client;

int64_t monotonic(void);
struct client *client_new(struct run *run, int index, struct second *tally);
void *client_run(void *client);
