package interisland.federation.plan;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A one-way chance to send. Times are the sender's, in mission milliseconds.
 *
 * @param everyMs the period at which it repeats, or 0
 * @param delayMs the light time at its first start
 * @param endDelayMs the light time at its end; between them it changes evenly, in every repeat
 * @param untilMs no repeat starts at or after this time; {@link #FOR_EVER} if they never stop
 * @param maxBytesPerDay the most that may be sent in any 24 hours, with IP and UDP headers, or 0
 * @param channel null for {@link Channel#ONLY}, so that such a contact is stored as it always was
 */
public record Contact(
    String from,
    String to,
    long startMs,
    long endMs,
    long everyMs,
    long bitsPerSecond,
    long delayMs,
    long endDelayMs,
    long untilMs,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
        long maxBytesPerDay,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Channel channel) {
  public static final long FOR_EVER = Long.MAX_VALUE;
  public static final long MAX_BITS_PER_SECOND = 1_000_000_000_000L;

  /** Less would not carry a few full datagrams beside the share that is kept for misses. */
  public static final long LEAST_BYTES_PER_DAY = 8000;

  public static final long MOST_BYTES_PER_DAY = 1_000_000_000_000_000L;

  // Within these, no sum of times along a route can overflow.
  private static final long LAST_MS = Instant.parse("9999-12-31T23:59:59Z").toEpochMilli();
  private static final long MAX_EVERY_MS = Duration.ofDays(300 * 366).toMillis();
  private static final long MAX_DELAY_MS = Duration.ofDays(366).toMillis();

  /** A long plan names few parties, so its contacts share those names. */
  public Contact {
    from = from.intern();
    to = to.intern();
    channel = Channel.ONLY.equals(channel) ? null : channel;
  }

  /** A contact whose repeats, if it has any, never stop. */
  public Contact(
      String from,
      String to,
      long startMs,
      long endMs,
      long everyMs,
      long bitsPerSecond,
      long delayMs,
      long endDelayMs) {
    this(from, to, startMs, endMs, everyMs, bitsPerSecond, delayMs, endDelayMs, FOR_EVER);
  }

  /** A contact with no cap. */
  public Contact(
      String from,
      String to,
      long startMs,
      long endMs,
      long everyMs,
      long bitsPerSecond,
      long delayMs,
      long endDelayMs,
      long untilMs) {
    this(from, to, startMs, endMs, everyMs, bitsPerSecond, delayMs, endDelayMs, untilMs, 0, null);
  }

  /** This contact with a cap of so many bytes a day, or none for 0. */
  public Contact capped(long bytes) {
    return new Contact(
        from,
        to,
        startMs,
        endMs,
        everyMs,
        bitsPerSecond,
        delayMs,
        endDelayMs,
        untilMs,
        bytes,
        channel);
  }

  public Contact on(Channel other) {
    return new Contact(
        from,
        to,
        startMs,
        endMs,
        everyMs,
        bitsPerSecond,
        delayMs,
        endDelayMs,
        untilMs,
        maxBytesPerDay,
        other);
  }

  public Channel channelOrOnly() {
    return channel == null ? Channel.ONLY : channel;
  }

  public String via() {
    return channelOrOnly().via();
  }

  /** Why no plan may hold this contact, or nothing. Every contact from outside must pass this. */
  public Optional<String> fault() {
    if (from.equals(to)) {
      return Optional.of("it must join two parties");
    }
    if (startMs < 0
        || endMs <= startMs
        || endMs > LAST_MS
        || untilMs < 0
        || (untilMs > LAST_MS && untilMs != FOR_EVER)) {
      return Optional.of("it must end after it starts, within the years 1970 to 9999");
    }
    if (everyMs < 0 || everyMs > MAX_EVERY_MS) {
      return Optional.of("its period must be from 0 to 300 years");
    }
    if (bitsPerSecond < 1 || bitsPerSecond > MAX_BITS_PER_SECOND) {
      return Optional.of("its rate must be from 1 to 10^12 bits a second");
    }
    if (Math.min(delayMs, endDelayMs) < 0 || Math.max(delayMs, endDelayMs) > MAX_DELAY_MS) {
      return Optional.of("its light time must be from 0 to 366 days");
    }
    if (maxBytesPerDay != 0
        && (maxBytesPerDay < LEAST_BYTES_PER_DAY || maxBytesPerDay > MOST_BYTES_PER_DAY)) {
      return Optional.of("its cap must be from 8,000 to 10^15 bytes a day");
    }
    Channel its = channelOrOnly();
    if ((its.backup() || !via().isEmpty()) && !Channel.isName(via())) {
      return Optional.of("`via` must name its link, in small letters, digits and hyphens");
    }
    if (its.spareShare() != null && !(its.spareShare() >= 0 && its.spareShare() <= 1)) {
      return Optional.of("its spare share must be from 0 to 1");
    }
    return Optional.empty();
  }

  /** The contact's first window that ends after this time. */
  public Optional<Window> windowAfter(long time) {
    if (endMs <= startMs || bitsPerSecond <= 0 || (time >= endMs && everyMs <= 0)) {
      return Optional.empty();
    }
    long shift = time < endMs ? 0 : ((time - endMs) / everyMs + 1) * everyMs;
    return startMs + shift >= untilMs
        ? Optional.empty()
        : Optional.of(
            new Window(
                from,
                to,
                startMs + shift,
                endMs + shift,
                bitsPerSecond,
                delayMs,
                endDelayMs,
                maxBytesPerDay,
                channelOrOnly()));
  }

  /** What is left of this contact around an announced blackout: up to four contacts. */
  public List<Contact> without(long blackoutStartMs, long blackoutEndMs) {
    Window first = windowAfter(blackoutStartMs).orElse(null);
    if (first == null || first.startMs() >= blackoutEndMs || blackoutEndMs <= blackoutStartMs) {
      return List.of(this);
    }
    List<Contact> left = new ArrayList<>();
    if (first.startMs() > startMs) {
      left.add(repeats(startMs, first.startMs()));
    }
    if (first.startMs() < blackoutStartMs) {
      left.add(first.part(first.startMs(), blackoutStartMs));
    }
    Optional<Window> next = windowAfter(blackoutEndMs);
    if (next.isPresent() && next.get().startMs() < blackoutEndMs) {
      left.add(next.get().part(blackoutEndMs, next.get().endMs()));
      next = windowAfter(next.get().endMs());
    }
    next.ifPresent(window -> left.add(repeats(window.startMs(), untilMs)));
    return left;
  }

  private Contact repeats(long start, long until) {
    return new Contact(
        from,
        to,
        start,
        start + endMs - startMs,
        everyMs,
        bitsPerSecond,
        delayMs,
        endDelayMs,
        until,
        maxBytesPerDay,
        channel);
  }
}
