#include "tally.h"
#include "text.h"
#include <stdatomic.h>

#define LATE (50 * MILLISECOND)

// A histogram has 32 buckets for each doubling of microseconds, so it is within 3%.
enum { PRECISION_BITS = 5, STEPS = 1 << PRECISION_BITS };

static const char *const NAMES[COUNTERS] = {"retries", "refusals", "tickets", "stale",
                                            "wrong",   "older",    "strays",  "behind"};

// For each millisecond, whether any thread was answered in it.
static atomic_bool heard[MAX_SECONDS * 1000];

struct second *tally_new(void) {
  return zeroed(MAX_SECONDS, sizeof(struct second));
}

static int bucket_of(uint64_t microseconds) {
  int shift = 63 - __builtin_clzll(microseconds | STEPS) - PRECISION_BITS;
  int bucket = shift * STEPS + (microseconds >> shift);
  return bucket < BUCKETS ? bucket : BUCKETS - 1;
}

static long bucket_end(int bucket) {
  int shift = bucket < STEPS ? 0 : bucket / STEPS - 1;
  return (long)(bucket - shift * STEPS + 1) << shift;
}

void tally_answer(struct second *tally, int target, bool miss, int64_t due, int64_t now) {
  struct share *share = &tally[due / SECOND].shares[target][miss];
  share->latencies[bucket_of((now - due) / MICROSECOND)]++;
  share->late += now - due > LATE;
  atomic_bool *mark = &heard[now / MILLISECOND];
  if (!atomic_load_explicit(mark, memory_order_relaxed))
    atomic_store_explicit(mark, true, memory_order_relaxed);
}

static void print_share(struct second **tallies, int threads, int second, int target, bool miss) {
  struct share sum = {0};
  for (int thread = 0; thread < threads; thread++) {
    const struct share *share = &tallies[thread][second].shares[target][miss];
    sum.sent += share->sent;
    sum.late += share->late;
    for (int i = 0; i < BUCKETS; i++)
      sum.latencies[i] += share->latencies[i];
  }
  printf("%s{\"target\":%d,\"miss\":%d,", target || miss ? "," : "", target, miss);
  printf("\"sent\":%u,\"late\":%u,\"latencies_us\":[", sum.sent, sum.late);
  for (int i = 0, printed = 0; i < BUCKETS; i++)
    if (sum.latencies[i])
      printf("%s[%ld,%u]", printed++ ? "," : "", bucket_end(i), sum.latencies[i]);
  printf("]}");
}

void tally_print(struct second **tallies, int threads, int targets, int seconds) {
  for (int second = 0, silence = 0; second < seconds; second++) {
    int longest = 0;
    for (int i = 0; i < 1000; i++) {
      silence = heard[second * 1000 + i] ? 0 : silence + 1;
      longest = silence > longest ? silence : longest;
    }
    printf("{\"silence_ms\":%d,\"counters\":{", longest);
    for (int counter = 0; counter < COUNTERS; counter++) {
      unsigned sum = 0;
      for (int thread = 0; thread < threads; thread++)
        sum += tallies[thread][second].counters[counter];
      printf("%s\"%s\":%u", counter ? "," : "", NAMES[counter], sum);
    }
    printf("},\"shares\":[");
    for (int target = 0; target < targets; target++)
      for (int miss = 0; miss < 2; miss++)
        print_share(tallies, threads, second, target, miss);
    printf("]}\n");
  }
}
