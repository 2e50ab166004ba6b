// Reads the workload's text forms. Anything else ends the program with a message.
#pragma once
#include "model.h"
#include <stdio.h>

_Noreturn void die(const char *what, const char *detail);
void *zeroed(size_t count, size_t size);
FILE *open_file(const char *path, const char *mode);

size_t name_length(const uint8_t *name);
size_t parse_name(const char *text, uint8_t *wire);
uint16_t parse_type(const char *text);

// Reads "name ttl IN TYPE data", destroying the text. Returns the serial if it is an SOA.
uint32_t parse_record(char *text, struct record *record);
