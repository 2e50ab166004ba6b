package interisland.cluster.log;

/**
 * A log entry, as it is stored and sent.
 *
 * @param operation an encoded {@link Operation}
 */
public record LogRecord(long position, int term, byte[] operation) {}
