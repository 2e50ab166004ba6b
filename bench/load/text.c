#include "text.h"
#include <arpa/inet.h>
#include <ctype.h>
#include <errno.h>
#include <stdlib.h>
#include <string.h>

void die(const char *what, const char *detail) {
  fprintf(stderr, "load: %s: %s\n", what, detail);
  exit(2);
}

void *zeroed(size_t count, size_t size) {
  void *memory = calloc(count, size);
  if (!memory)
    die("memory", strerror(errno));
  return memory;
}

FILE *open_file(const char *path, const char *mode) {
  FILE *file = fopen(path, mode);
  if (!file)
    die(path, strerror(errno));
  return file;
}

size_t name_length(const uint8_t *name) {
  size_t length = 0;
  while (name[length])
    length += name[length] + 1;
  return length + 1;
}

size_t parse_name(const char *text, uint8_t *wire) {
  size_t length = 0;
  for (const char *label = text; *label;) {
    size_t size = strcspn(label, ".");
    if (size == 0 || size > 63 || !label[size] || length + size + 2 > MAX_NAME)
      die("not an absolute name", text);
    wire[length++] = size;
    for (size_t i = 0; i < size; i++)
      wire[length++] = tolower((unsigned char)label[i]);
    label += size + 1;
  }
  wire[length] = 0;
  return length + 1;
}

uint16_t parse_type(const char *text) {
  static const struct {
    const char *word;
    uint16_t type;
  } known[] = {{"A", TYPE_A},   {"AAAA", TYPE_AAAA}, {"CNAME", TYPE_CNAME}, {"TXT", TYPE_TXT},
               {"MX", TYPE_MX}, {"SRV", TYPE_SRV},   {"NS", TYPE_NS},       {"SOA", TYPE_SOA}};
  for (size_t i = 0; i < sizeof known / sizeof *known; i++)
    if (!strcmp(text, known[i].word))
      return known[i].type;
  if (strncmp(text, "TYPE", 4))
    die("unknown type", text);
  return atoi(text + 4);
}

static char *field(char **rest) {
  char *word = strsep(rest, " ");
  if (!word)
    die("a record", "has too few fields");
  return word;
}

static void put_number(struct record *record, uint32_t value, int bytes) {
  while (bytes--)
    record->data[record->length++] = value >> 8 * bytes;
}

static void put_name(struct record *record, char **rest) {
  record->length += parse_name(field(rest), record->data + record->length);
}

static void put_address(struct record *record, int family, const char *text) {
  if (inet_pton(family, text, record->data) != 1)
    die("not an address", text);
  record->length = family == AF_INET ? 4 : 16;
}

static void put_string(struct record *record, const char *quoted) {
  size_t length = quoted ? strlen(quoted) : 0;
  if (length < 2 || length > 257 || strcspn(quoted + 1, "\"\\") != length - 2)
    die("a TXT record", "must be one plain quoted string");
  record->data[0] = length - 2;
  memcpy(record->data + 1, quoted + 1, length - 2);
  record->length = length - 1;
}

uint32_t parse_record(char *text, struct record *record) {
  uint32_t serial = 0;
  parse_name(field(&text), record->owner);
  record->ttl = strtoul(field(&text), NULL, 10);
  field(&text);
  const char *type = field(&text);
  record->type = parse_type(type);
  record->length = 0;
  switch (record->type) {
  case TYPE_A:
  case TYPE_AAAA:
    put_address(record, record->type == TYPE_A ? AF_INET : AF_INET6, field(&text));
    break;
  case TYPE_TXT:
    put_string(record, text);
    break;
  case TYPE_MX:
  case TYPE_SRV:
    for (int i = record->type == TYPE_MX ? 1 : 3; i > 0; i--)
      put_number(record, atoi(field(&text)), 2);
    put_name(record, &text);
    break;
  case TYPE_NS:
  case TYPE_CNAME:
    put_name(record, &text);
    break;
  case TYPE_SOA:
    put_name(record, &text);
    put_name(record, &text);
    serial = strtoul(field(&text), NULL, 10);
    put_number(record, 0, 4);
    for (int i = 0; i < 4; i++)
      put_number(record, strtoul(field(&text), NULL, 10), 4);
    break;
  default:
    die("the model cannot hold the type", type);
  }
  return serial;
}
