// What the zones hold at every serial, read from the workload's text. It shares no code with any
// server. It is built once, and then only read.
#pragma once
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

enum { MAX_NAME = 255, MAX_DATA = 600, MAX_ZONES = 8 };

enum {
  TYPE_EXISTS = 0, // the model's own: the name has records, or names below it have
  TYPE_A = 1,
  TYPE_NS = 2,
  TYPE_CNAME = 5,
  TYPE_SOA = 6,
  TYPE_MX = 15,
  TYPE_TXT = 16,
  TYPE_AAAA = 28,
  TYPE_SRV = 33,
  TYPE_OPT = 41,
};

// A record in wire form, with names in lower case and uncompressed. An SOA's serial is zero.
struct record {
  uint8_t owner[MAX_NAME + 1], data[MAX_DATA];
  uint16_t type, length;
  uint32_t ttl;
};

// A record that is present from one serial until just before another.
struct fact {
  struct fact *next;
  uint32_t from, until, ttl;
  uint16_t type, length;
  uint8_t data[];
};

struct node {
  struct fact *facts;
  struct era *eras; // those that have ended, oldest first
  struct node *parent;
  uint32_t changes;
  uint32_t living; // records and existing children, while loading
  uint8_t name[];
};

struct zone {
  const struct node *apex;
  uint32_t first_serial, last_serial;
};

extern struct zone zones[MAX_ZONES];

void model_init(size_t text_bytes);
void model_read_zone(const char *path);
void model_read_edits(const char *path);

// NULL if the name never exists.
const struct node *model_find(const uint8_t *name);

// The index of the zone that holds the name, or -1.
int model_zone_of(const uint8_t *name);

// The fact that equals the record, apart from its TTL, at that serial; or NULL.
const struct fact *model_match(const struct node *node, const struct record *record,
                               uint32_t serial);

int model_count(const struct node *node, uint16_t type, uint32_t serial);
