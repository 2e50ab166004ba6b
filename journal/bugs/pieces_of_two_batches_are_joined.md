# Pieces of two batches of the directory are joined

Found by seed 430 of the simulation, on a path that drops large datagrams, with a restore.

**How it shows.** `bad-letter` says that a batch of statements does not decompress. The batch is discarded unacknowledged, and no statement of it is applied.

**Cause, by reading.** A batch is known by its positions in the sender's log and its number of pieces. Two batches with other contents can share those, and a piece of each then makes one whole.
`BatchesTest` showed that such pieces were joined. We did not trace the seed's own pieces.

**Fixed** by a check of the batch in each piece and in the stored rows. The converter drops unfinished batches.
