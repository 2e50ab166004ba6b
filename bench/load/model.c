#include "model.h"
#include "text.h"
#include <stdlib.h>
#include <string.h>

// No line of a zone file or edit is shorter, which bounds the number of names.
enum { MIN_TEXT_PER_NAME = 24, ARENA_BYTES = 16 << 20 };

// A busy name's history is cut into eras, so that judging one answer never reads all of it.
enum { CHANGES_PER_ERA = 32 };

struct era {
  uint32_t until;
  struct fact *facts;
};

struct zone zones[MAX_ZONES];
static int zone_count;
static struct node **table;
static size_t table_mask, node_count;

static void *allocate(size_t bytes) {
  static uint8_t *next;
  static size_t left;
  bytes = (bytes + 7) & ~(size_t)7;
  if (bytes > left)
    next = zeroed(left = ARENA_BYTES, 1);
  left -= bytes;
  return (next += bytes) - bytes;
}

void model_init(size_t text_bytes) {
  size_t size = 1024;
  while (size < text_bytes / MIN_TEXT_PER_NAME)
    size *= 2;
  table = zeroed(size, sizeof *table);
  table_mask = size - 1;
}

// Names hold no zero byte but their last, so they compare as strings.
static bool same_name(const uint8_t *a, const uint8_t *b) {
  return !strcmp((const char *)a, (const char *)b);
}

static struct node **place_of(const uint8_t *name) {
  uint64_t hash = 0xcbf29ce484222325;
  for (const uint8_t *at = name; *at; at++)
    hash = (hash ^ *at) * 0x100000001b3;
  size_t index = (hash ^ hash >> 32) & table_mask;
  while (table[index] && !same_name(table[index]->name, name))
    index = (index + 1) & table_mask;
  return &table[index];
}

const struct node *model_find(const uint8_t *name) { return *place_of(name); }

int model_zone_of(const uint8_t *name) {
  for (; *name; name += *name + 1)
    for (int i = 0; i < zone_count; i++)
      if (same_name(zones[i].apex->name, name))
        return i;
  return -1;
}

static struct node *intern(const uint8_t *name) {
  struct node **place = place_of(name);
  if (!*place) {
    if (++node_count >= table_mask)
      die("the model", "has too many names for its table");
    size_t length = name_length(name);
    *place = allocate(offsetof(struct node, name) + length);
    memcpy((*place)->name, name, length);
    (*place)->parent = name[*name + 1] ? intern(name + *name + 1) : NULL;
  }
  return *place;
}

static bool holds(const struct fact *fact, uint16_t type, uint32_t serial) {
  return fact->type == type && fact->from <= serial && serial < fact->until;
}

static struct fact *facts_at(const struct node *node, uint32_t serial) {
  if (!node)
    return NULL;
  uint32_t ended = node->changes / CHANGES_PER_ERA, low = 0;
  for (uint32_t high = ended; low < high;) {
    uint32_t middle = (low + high) / 2;
    if (node->eras[middle].until <= serial)
      low = middle + 1;
    else
      high = middle;
  }
  return low < ended ? node->eras[low].facts : node->facts;
}

static struct fact *match(const struct node *node, const struct record *record, uint32_t serial) {
  struct fact *fact = facts_at(node, serial);
  while (fact && !(holds(fact, record->type, serial) && fact->length == record->length &&
                   !memcmp(fact->data, record->data, fact->length)))
    fact = fact->next;
  return fact;
}

const struct fact *model_match(const struct node *node, const struct record *record,
                               uint32_t serial) {
  return match(node, record, serial);
}

int model_count(const struct node *node, uint16_t type, uint32_t serial) {
  int count = 0;
  for (const struct fact *fact = facts_at(node, serial); fact; fact = fact->next)
    count += holds(fact, type, serial);
  return count;
}

static const struct record EXISTS = {.type = TYPE_EXISTS};

// The next era begins with copies of the facts that still hold.
static void end_era(struct node *node, uint32_t serial) {
  uint32_t ended = node->changes / CHANGES_PER_ERA;
  if (!(node->eras = reallocarray(node->eras, ended, sizeof *node->eras)))
    die("the model", "is out of memory");
  const struct fact *fact = node->facts;
  node->eras[ended - 1] = (struct era){serial, node->facts};
  for (node->facts = NULL; fact; fact = fact->next) {
    if (fact->until == UINT32_MAX) {
      size_t bytes = sizeof *fact + fact->length;
      struct fact *copy = memcpy(allocate(bytes), fact, bytes);
      copy->next = node->facts;
      node->facts = copy;
    }
  }
}

static void begin_fact(struct node *node, const struct record *record, uint32_t serial) {
  if (serial && ++node->changes % CHANGES_PER_ERA == 0)
    end_era(node, serial);
  struct fact *fact = allocate(sizeof *fact + record->length);
  *fact = (struct fact){node->facts, serial, UINT32_MAX, record->ttl, record->type, record->length};
  memcpy(fact->data, record->data, record->length);
  node->facts = fact;
}

static void end_fact(struct node *node, const struct record *record, uint32_t serial) {
  struct fact *fact = match(node, record, serial);
  if (!fact)
    die("an edit", "deletes a record that is not there");
  fact->until = serial;
}

static void add(const struct record *record, uint32_t serial) {
  struct node *node = intern(record->owner);
  begin_fact(node, record, serial);
  for (; node && node->living++ == 0; node = node->parent)
    begin_fact(node, &EXISTS, serial);
}

static void erase(const struct record *record, uint32_t serial) {
  struct node *node = intern(record->owner);
  end_fact(node, record, serial);
  for (; node && --node->living == 0; node = node->parent)
    end_fact(node, &EXISTS, serial);
}

void model_read_zone(const char *path) {
  if (zone_count == MAX_ZONES)
    die(path, "too many zones");
  FILE *file = open_file(path, "r");
  struct zone *zone = &zones[zone_count++];
  struct record record;
  char *line = NULL;
  for (size_t room = 0; getline(&line, &room, file) > 0;) {
    line[strcspn(line, "\r\n")] = 0;
    if (line[0] == '$' || !line[0])
      continue;
    uint32_t serial = parse_record(line, &record);
    if (record.type == TYPE_SOA)
      *zone = (struct zone){intern(record.owner), serial, serial};
    add(&record, 0);
  }
  if (!zone->apex)
    die(path, "has no SOA");
  free(line);
  fclose(file);
}

// Unescapes the next JSON string of the line in place; NULL if there is none.
static char *next_string(char **rest) {
  char *start = strchr(*rest, '"');
  if (!start)
    return NULL;
  char *in = ++start, *out = start;
  for (; *in && *in != '"'; *out++ = *in++)
    in += in[0] == '\\' && in[1];
  *rest = in + (*in != 0);
  *out = 0;
  return start;
}

// A transaction is {"zone":...,"delete":[...],"add":[...]}, in that order.
static void apply(char *line) {
  struct record record;
  char *key = next_string(&line), *apex = next_string(&line);
  if (!apex || strcmp(key, "zone"))
    die("an edit", "must begin with its zone");
  parse_name(apex, record.owner);
  int zone = model_zone_of(record.owner);
  if (zone < 0)
    die("an edit's zone is not loaded", apex);
  uint32_t serial = ++zones[zone].last_serial;
  void (*change)(const struct record *, uint32_t) = erase;
  for (char *text; (text = next_string(&line));) {
    if (!strcmp(text, "add")) {
      change = add;
    } else if (strcmp(text, "delete")) {
      parse_record(text, &record);
      change(&record, serial);
    }
  }
}

void model_read_edits(const char *path) {
  FILE *file = open_file(path, "r");
  char *line = NULL;
  for (size_t room = 0; getline(&line, &room, file) > 0;)
    apply(line);
  free(line);
  fclose(file);
}
