/* Looks up new names under a suffix through the C library, 20 times a second.
 * Usage: resolve SUFFIX SECONDS. Prints the lookups, failures, those over 100
 * ms, and the slowest. */
#include <netdb.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

static double now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec + time.tv_nsec / 1e9;
}

int main(int argc, char **argv) {
  if (argc != 3)
    return 2;
  int lookups = 0, failures = 0, slow = 0;
  double slowest = 0, end = now() + atof(argv[2]);
  do {
    char name[256];
    snprintf(name, sizeof name, "n%d-%d.%s", getpid(), lookups++, argv[1]);
    struct addrinfo *found;
    double began = now();
    if (getaddrinfo(name, NULL, NULL, &found) == 0)
      freeaddrinfo(found);
    else
      failures++;
    double took = now() - began;
    slow += took > 0.1;
    slowest = took > slowest ? took : slowest;
    usleep(50000);
  } while (now() < end);
  printf("%d lookups, %d failed, %d over 100 ms, slowest %.3f s\n", lookups,
         failures, slow, slowest);
  return 0;
}
