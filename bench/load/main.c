// A DNS load generator that checks every answer. harness/load.py drives it:
//
//   it prints "ready" once the model is loaded, and starts when it reads a line;
//   it prints its start on the monotonic clock, and runs until its input ends;
//   then it prints a JSON line for each whole second, and a last one with its own losses.
#include "client.h"
#include "text.h"
#include <arpa/inet.h>
#include <getopt.h>
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>

enum { MAX_THREADS = 64, MAX_FILES = 16 };

static struct run run = {.threads = 1,
                         .attempts = 1,
                         .rate = 1000,
                         .patience = 20 * MILLISECOND,
                         .first_miss_source = 0x7f400001 /* 127.64.0.1 */};
static const char *zone_files[MAX_FILES], *edits_file, *lookups_file, *misses_file;

static struct question parse_question(char *line) {
  uint8_t wire[MAX_NAME + 4];
  char *name = strsep(&line, " ");
  if (!line)
    die("a question has no type", name);
  size_t length = parse_name(name, wire);
  uint16_t type = parse_type(strsep(&line, "\r\n"));
  memcpy(wire + length, (uint8_t[]){type >> 8, type, 0, 1}, 4);
  length += 4;
  if (model_zone_of(wire) < 0)
    die("a question is in no zone", name);
  return (struct question){.node = model_find(wire),
                           .wire = memcpy(zeroed(length, 1), wire, length),
                           .text = strdup(name),
                           .length = length,
                           .type = type,
                           .zone = model_zone_of(wire)};
}

static struct questions read_questions(const char *path) {
  FILE *file = open_file(path, "r");
  char *line = NULL;
  size_t room = 0, count = 0;
  while (getline(&line, &room, file) > 0)
    count++;
  if (!count)
    die(path, "is empty");
  rewind(file);
  struct questions questions = {zeroed(count, sizeof(struct question)), count};
  for (size_t i = 0; i < count && getline(&line, &room, file) > 0; i++)
    questions.all[i] = parse_question(line);
  free(line);
  fclose(file);
  return questions;
}

static void add_target(char *text) {
  char *host = strsep(&text, ":");
  struct sockaddr_in target = {.sin_family = AF_INET, .sin_port = htons(text ? atoi(text) : 53)};
  if (run.target_count == MAX_TARGETS || inet_pton(AF_INET, host, &target.sin_addr) != 1)
    die(host, "is not an IPv4 address, or is one target too many");
  run.targets[run.target_count++] = target;
}

static void read_options(int count, char **words) {
  static const struct option options[] = {{"target", 1, 0, 't'},
                                          {"zone", 1, 0, 'z'},
                                          {"edits", 1, 0, 'e'},
                                          {"lookups", 1, 0, 'l'},
                                          {"misses", 1, 0, 'm'},
                                          {"miss-share", 1, 0, 'M'},
                                          {"miss-sources", 1, 0, 'S'},
                                          {"tickets", 1, 0, 'T'},
                                          {"rate", 1, 0, 'r'},
                                          {"outstanding", 1, 0, 'o'},
                                          {"threads", 1, 0, 'j'},
                                          {"attempts", 1, 0, 'a'},
                                          {"patience-ms", 1, 0, 'p'},
                                          {"seed", 1, 0, 's'},
                                          {"edns", 1, 0, 'E'},
                                          {"spin", 1, 0, 'w'},
                                          {"allow-unstated", 1, 0, 'u'},
                                          {"first-miss-source", 1, 0, 'F'},
                                          {0}};
  int zone_count = 0;
  for (int option; (option = getopt_long(count, words, "", options, NULL)) != -1;) {
    // clang-format off
    switch (option) {
    case 't': add_target(optarg); break;
    case 'z': zone_files[zone_count < MAX_FILES - 1 ? zone_count++ : 0] = optarg; break;
    case 'e': edits_file = optarg; break;
    case 'l': lookups_file = optarg; break;
    case 'm': misses_file = optarg; break;
    case 'M': run.miss_share = atof(optarg); break;
    case 'S': run.miss_sources = atoi(optarg); break;
    case 'F': run.first_miss_source = ntohl(inet_addr(optarg)); break;
    case 'T': run.tickets = open_file(optarg, "a"); break;
    case 'r': run.rate = atof(optarg); break;
    case 'o': run.outstanding = atoi(optarg); break;
    case 'j': run.threads = atoi(optarg); break;
    case 'a': run.attempts = atoi(optarg); break;
    case 'p': run.patience = atoi(optarg) * MILLISECOND; break;
    case 's': run.seed = atoll(optarg); break;
    case 'E': run.edns = atoi(optarg); break;
    case 'w': run.spin = atoi(optarg); break;
    case 'u': run.allow_unstated = atoi(optarg); break;
    default: exit(2);
    }
    // clang-format on
  }
  if (!run.target_count || !lookups_file || (run.miss_share > 0 && !misses_file))
    die("usage", "it needs a --target, --lookups, and --misses with --miss-share");
  if (run.threads < 1 || run.threads > MAX_THREADS || !(run.rate > 0))
    die("usage", "it needs 1 to 64 threads and a rate above 0");
}

static size_t size_of(const char *path) {
  struct stat file;
  return path && !stat(path, &file) ? file.st_size : 0;
}

static void read_files(void) {
  size_t bytes = size_of(edits_file);
  for (int i = 0; zone_files[i]; i++)
    bytes += size_of(zone_files[i]);
  model_init(bytes);
  for (int i = 0; zone_files[i]; i++)
    model_read_zone(zone_files[i]);
  if (edits_file)
    model_read_edits(edits_file);
  run.lookups = read_questions(lookups_file);
  if (misses_file)
    run.misses = read_questions(misses_file);
}

int main(int count, char **words) {
  read_options(count, words);
  read_files();
  struct second *tallies[MAX_THREADS];
  struct client *clients[MAX_THREADS];
  pthread_t threads[MAX_THREADS];
  for (int i = 0; i < run.threads; i++)
    clients[i] = client_new(&run, i, tallies[i] = tally_new());
  setlinebuf(stdout);
  puts("ready");
  if (getchar() == EOF)
    return 0;

  run.end = (MAX_SECONDS - 60) * SECOND;
  run.start = monotonic();
  for (int i = 0; i < run.threads; i++)
    if (pthread_create(&threads[i], NULL, client_run, clients[i]))
      die("a thread", "cannot start");
  printf("%.6f\n", (double)run.start / SECOND);
  while (getchar() != EOF)
    continue;
  int64_t end = ((monotonic() - run.start) / SECOND + 1) * SECOND;
  run.end = end < run.end ? end : run.end;
  for (int i = 0; i < run.threads; i++)
    pthread_join(threads[i], NULL);

  tally_print(tallies, run.threads, run.target_count, run.end / SECOND);
  printf("{\"replies_dropped\":%u}\n", run.replies_dropped);
  return run.tickets && fclose(run.tickets);
}
