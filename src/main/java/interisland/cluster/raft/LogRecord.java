package interisland.cluster.raft;

/**
 * A log entry, as it is stored and sent.
 *
 * @param operation an encoded {@link Operation}
 */
record LogRecord(long position, int term, byte[] operation) {}
