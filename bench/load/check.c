#include "check.h"
#include "text.h"
#include <string.h>

enum { MAX_RECORDS = 32, STALE_TTL = 30, CLASS_IN = 1 };
enum { NOERROR = 0, SERVFAIL = 2, NXDOMAIN = 3, RCODE_REFUSED = 5 };
enum { FLAG_RESPONSE = 0x80, FLAG_AUTHORITATIVE = 0x04, FLAG_TRUNCATED = 0x02 };
enum { OPTION_ERROR = 15, ERROR_STALE = 3, ERROR_STALE_NXDOMAIN = 19 };

struct reader {
  const uint8_t *bytes;
  size_t length, at;
  bool broken;
};

// Answers, then authority, then additional records, without the OPT record and the TXT note.
struct reply {
  struct record records[MAX_RECORDS];
  int answers, authority_end, count, rcode;
};

static uint32_t number(struct reader *in, int bytes) {
  uint32_t value = 0;
  in->broken |= in->at + bytes > in->length;
  while (!in->broken && bytes--)
    value = value << 8 | in->bytes[in->at++];
  return value;
}

static size_t read_name(struct reader *in, uint8_t *name) {
  struct reader jumped, *from = in;
  size_t length = 0;
  for (size_t size; (size = number(from, 1));) {
    if (size >= 0xc0) {
      size_t target = (size & 0x3f) << 8 | number(from, 1);
      bool broken = from->broken || target + 2 >= from->at;
      jumped = (struct reader){in->bytes, in->length, target, broken};
      from = &jumped;
    } else if (size > 63 || length + size + 2 > MAX_NAME) {
      from->broken = true;
    } else {
      for (name[length++] = size; size--;) {
        uint8_t letter = number(from, 1);
        name[length++] = letter >= 'A' && letter <= 'Z' ? letter | 0x20 : letter;
      }
    }
  }
  in->broken |= from->broken;
  name[length] = 0;
  return length + 1;
}

static void copy_data(struct reader *in, struct record *record, size_t bytes) {
  in->broken |= bytes > in->length - in->at || bytes > (size_t)MAX_DATA - record->length;
  if (!in->broken) {
    memcpy(record->data + record->length, in->bytes + in->at, bytes);
    record->length += bytes;
    in->at += bytes;
  }
}

// Returns the serial if it is an SOA.
static uint32_t read_record(struct reader *in, struct record *record) {
  read_name(in, record->owner);
  uint16_t type = record->type = number(in, 2);
  in->broken |= number(in, 2) != CLASS_IN && type != TYPE_OPT;
  record->ttl = number(in, 4);
  size_t size = number(in, 2), end = in->at + size;
  record->length = 0;
  copy_data(in, record, type == TYPE_MX ? 2 : type == TYPE_SRV ? 6 : 0);
  bool named = type == TYPE_MX || type == TYPE_SRV || type == TYPE_NS || type == TYPE_CNAME;
  for (int names = type == TYPE_SOA ? 2 : named; names > 0; names--)
    record->length += read_name(in, record->data + record->length);
  uint32_t serial = 0;
  if (type == TYPE_SOA) {
    serial = number(in, 4);
    memset(record->data + record->length, 0, 4);
    record->length += 4;
  }
  copy_data(in, record, end - in->at);
  return serial;
}

static bool read_ticket(const struct record *note, struct verdict *verdict) {
  static const char mark[] = "pending ticket=";
  const uint8_t *at = memmem(note->data, note->length, mark, sizeof mark - 1);
  if (!at)
    return false;
  at += sizeof mark - 1;
  for (int i = 0; i < MAX_TICKET && at<note->data + note->length && * at> ' '; i++)
    verdict->ticket[i] = *at++;
  return true;
}

static bool has_stale_option(const struct record *opt) {
  for (struct reader in = {opt->data, opt->length, 0, false}; !in.broken;) {
    uint32_t code = number(&in, 2), size = number(&in, 2);
    struct reader body = in;
    uint32_t error = number(&body, 2);
    if (code == OPTION_ERROR && (error == ERROR_STALE || error == ERROR_STALE_NXDOMAIN))
      return true;
    in.at += size;
  }
  return false;
}

static const char *read_reply(const struct question *question, struct reader *in,
                              struct reply *reply, struct verdict *verdict) {
  reply->rcode = in->bytes[3] & 0xf;
  in->at = 6;
  reply->answers = number(in, 2);
  reply->authority_end = reply->answers + number(in, 2);
  int total = reply->authority_end + number(in, 2);
  if (total > MAX_RECORDS)
    return "too many records";
  in->at = HEADER_BYTES + question->length;
  reply->count = 0;
  for (int i = 0; i < total && !in->broken; i++) {
    struct record *record = &reply->records[reply->count];
    uint32_t serial = read_record(in, record);
    if (i >= reply->authority_end && (record->type == TYPE_OPT || record->type == TYPE_TXT)) {
      if (!read_ticket(record, verdict))
        verdict->stale |= record->type == TYPE_TXT || has_stale_option(record);
      continue;
    }
    if (record->type == TYPE_SOA) {
      if (verdict->stated && verdict->serial != serial)
        return "two serials in one answer";
      verdict->stated = true;
      verdict->serial = serial;
    }
    reply->count++;
  }
  return in->broken || in->at != in->length ? "malformed" : NULL;
}

static uint32_t shown_ttl(uint32_t ttl, bool stale) {
  return stale && ttl > STALE_TTL ? STALE_TTL : ttl;
}

// The next records of the answer must be exactly the node's set of this type, in any order.
static const char *check_set(const struct reply *reply, int *at, const struct node *node,
                             uint16_t type, uint32_t serial, bool stale) {
  const struct fact *seen[MAX_RECORDS];
  for (int i = 0, count = model_count(node, type, serial); i < count; i++) {
    if (*at == reply->answers)
      return "a record is missing";
    const struct record *record = &reply->records[(*at)++];
    seen[i] = model_match(node, record, serial);
    if (!seen[i] || record->type != type ||
        memcmp(record->owner, node->name, name_length(node->name)))
      return "a record is not in the zone at this serial";
    if (record->ttl != shown_ttl(seen[i]->ttl, stale))
      return "a wrong TTL";
    for (int earlier = 0; earlier < i; earlier++)
      if (seen[earlier] == seen[i])
        return "a record is repeated";
  }
  return NULL;
}

static const char *check_extras(const struct reply *reply, const struct node *apex, bool negative,
                                uint32_t serial, bool stale) {
  bool denied = false;
  for (int i = reply->answers; i < reply->count; i++) {
    const struct record *record = &reply->records[i];
    const struct node *node = model_find(record->owner);
    const struct fact *fact = model_match(node, record, serial);
    if (!fact || (record->type == TYPE_SOA && node != apex))
      return "an extra record is not in the zone at this serial";
    if (record->ttl > shown_ttl(fact->ttl, stale))
      return "an extra record's TTL is too long";
    if (record->type == TYPE_SOA && i < reply->authority_end) {
      struct reader minimum = {fact->data, fact->length, fact->length - 4, false};
      if (record->ttl > number(&minimum, 4))
        return "a denial's TTL is too long";
      denied = true;
    }
  }
  return denied == negative ? NULL : "an SOA belongs in the authority section of denials only";
}

static const char *check_at(const struct question *question, const struct reply *reply,
                            uint32_t serial, bool stale) {
  const struct zone *zone = &zones[question->zone];
  if (serial < zone->first_serial || serial > zone->last_serial)
    return "a serial that the zone never had";
  const struct node *node = question->node;
  const char *fault = NULL;
  int at = 0;
  while (question->type != TYPE_CNAME && model_count(node, TYPE_CNAME, serial)) {
    if ((fault = check_set(reply, &at, node, TYPE_CNAME, serial, stale)))
      return fault;
    node = model_find(reply->records[at - 1].data);
  }
  int aliases = at;
  if ((fault = check_set(reply, &at, node, question->type, serial, stale)))
    return fault;
  if (at != reply->answers)
    return "a record too many";
  bool negative = at == aliases;
  if (reply->rcode != (negative && !model_count(node, TYPE_EXISTS, serial) ? NXDOMAIN : NOERROR))
    return "a wrong response code";
  return check_extras(reply, zone->apex, negative, serial, stale);
}

bool replies_to(const struct question *question, const uint8_t *reply, size_t length) {
  return length >= (size_t)HEADER_BYTES + question->length && reply[2] & FLAG_RESPONSE &&
         reply[4] == 0 && reply[5] == 1 &&
         !memcmp(reply + HEADER_BYTES, question->wire, question->length);
}

struct verdict check(const struct question *question, const uint8_t *bytes, size_t length,
                     bool allow_unstated) {
  struct verdict verdict = {.outcome = WRONG};
  struct reader in = {bytes, length, 0, false};
  struct reply reply;
  if ((verdict.fault = read_reply(question, &in, &reply, &verdict)))
    return verdict;
  const struct zone *zone = &zones[question->zone];
  if (reply.rcode == SERVFAIL || reply.rcode == RCODE_REFUSED) {
    verdict.outcome = reply.rcode == SERVFAIL && verdict.ticket[0] ? PENDING : REFUSED;
    return verdict;
  }
  if ((bytes[2] & (FLAG_AUTHORITATIVE | FLAG_TRUNCATED)) != FLAG_AUTHORITATIVE)
    verdict.fault = "truncated or not authoritative";
  else if (verdict.stated)
    verdict.fault = check_at(question, &reply, verdict.serial, verdict.stale);
  else if (!allow_unstated)
    verdict.fault = "no serial is stated";
  else if (check_at(question, &reply, zone->first_serial, verdict.stale))
    verdict.fault = check_at(question, &reply, zone->last_serial, verdict.stale);
  verdict.outcome = verdict.fault ? WRONG : RIGHT;
  return verdict;
}
