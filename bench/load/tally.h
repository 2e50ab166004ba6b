// What a client saw, by the second in which each lookup was due. One thread owns each tally.
#pragma once
#include <stdbool.h>
#include <stdint.h>

enum { MAX_TARGETS = 8, MAX_SECONDS = 7200, BUCKETS = 672 };

#define MICROSECOND 1000LL
#define MILLISECOND 1000000LL
#define SECOND 1000000000LL

// Lookups, under the target that they were first sent to, and whether they are misses.
struct share {
  uint32_t sent, late, latencies[BUCKETS];
};

enum counter {
  RETRIES,
  REFUSALS,
  TICKETS,
  STALE,
  WRONG_ANSWERS,
  OLDER_SERIALS,
  STRAYS, // replies to no question that is remembered
  BEHIND, // lookups that this program sent late
  COUNTERS
};

struct second {
  uint32_t counters[COUNTERS];
  struct share shares[MAX_TARGETS][2];
};

struct second *tally_new(void);

// Times count from the start of the run.
void tally_answer(struct second *tally, int target, bool miss, int64_t due, int64_t now);

// Prints a JSON line for each second, summed over the threads.
void tally_print(struct second **tallies, int threads, int targets, int seconds);
