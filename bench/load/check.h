// Judges one reply against the model.
#pragma once
#include "model.h"

enum { HEADER_BYTES = 12, MAX_REPLY = 1500, MAX_TICKET = 63 };

struct question {
  const struct node *node; // NULL if the name never exists
  const uint8_t *wire;     // name, type and class
  const char *text;        // of the name
  uint16_t length, type;
  int zone;
};

enum outcome { RIGHT, PENDING, REFUSED, WRONG };

struct verdict {
  enum outcome outcome;
  const char *fault; // if WRONG
  bool stale, stated;
  uint32_t serial; // if stated
  char ticket[MAX_TICKET + 1];
};

// Whether it is a reply to this question at all.
bool replies_to(const struct question *question, const uint8_t *reply, size_t length);

// An answer must state its serial. With allow_unstated, one that does not must be right at the
// zone's first or last serial, which is all that other servers show of a single transfer.
struct verdict check(const struct question *question, const uint8_t *reply, size_t length,
                     bool allow_unstated);
