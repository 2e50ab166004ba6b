package interisland.plan;

/**
 * A one-way chance to send. Times are the sender's, in mission milliseconds.
 *
 * @param everyMs the period at which it repeats for ever, or 0
 * @param delayMs the light time at its first start
 * @param endDelayMs the light time at its end; between them it changes evenly, in every repeat
 */
public record Contact(
    String from,
    String to,
    long startMs,
    long endMs,
    long everyMs,
    long bitsPerSecond,
    long delayMs,
    long endDelayMs) {}
