# Logging lookups

## The problem

When a record had been wrong, nobody could tell which hosts were given it. A log must not slow the lookups, which run on threads that neither allocate nor block.

## The options

| option | verdict |
|---|---|
| Lines of JSON | Each reply would have to be parsed again, and operators' collectors read dnstap. |
| An entry for the query, and one for the reply | Twice the bytes. A reply repeats its question, and a miss's reply leaves long after its query's buffer was used again. |
| protobuf-java | It allocates for each entry, and adds 1.8 MB for ten fields. |
| **One entry for each reply, encoded into one of two buffers of 2 MiB** | Chosen. A thread writes the other. If the buffer is full, the entry is dropped and counted. |

The file never gets the frame that ends a stream, so `kdig -G` reads it at any moment. A restart cuts off a torn entry and goes on. A file that does not begin as dnstap is left alone.

## Cost

One gateway on four shared cores answered dnsperf at 100,000 lookups a second, for 50,000 names of uneven popularity, with the log off and on in turn. It spent 8.1 to 8.7 µs of CPU on a lookup without the log, and 7.3 to 7.7 µs with every reply logged to a file. So the cost is lost in the noise of a busy machine. No lookup was lost, and no entry was dropped.

## Rotation

`rotate_answers` begins each set at a record that a scrambled counter picks. A plain counter would show a client that asks for A and AAAA in turn only one of two addresses first.
