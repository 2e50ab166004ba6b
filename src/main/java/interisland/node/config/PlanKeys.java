package interisland.node.config;

import interisland.federation.plan.Channel;
import interisland.federation.plan.Contact;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads the contacts and blackouts that a federation file and a scenario both have. They differ
 * only in how they give a time.
 */
record PlanKeys(
    @Nullable Collection<String> parties,
    String startKey,
    String endKey,
    String untilKey,
    Function<Section.Value, Long> time) {

  private record Span(String from, String to, long startMs, long endMs) {}

  static PlanKeys absolute(@Nullable Collection<String> parties) {
    return new PlanKeys(parties, "start", "end", "until", Section.Value::instant);
  }

  static PlanKeys relative(Collection<String> parties) {
    return new PlanKeys(parties, "start_s", "end_s", "until_s", Section.Value::millis);
  }

  /** One contact, or two for {@code both_ways}. */
  List<Contact> contacts(Section section) {
    List<Span> spans = spans(section);
    long length = spans.getFirst().endMs() - spans.getFirst().startMs();
    long every = section.optional("every_s").map(Section.Value::millis).orElse(0L);
    if (every != 0 && every < length) {
      throw section.key("every_s").fault("is shorter than the contact, which would overlap itself");
    }
    long until = section.optional(untilKey).map(time).orElse(Contact.FOR_EVER);
    if (until <= spans.getFirst().startMs()) {
      throw section.key(untilKey).fault("must be after " + startKey);
    }
    long rate =
        Math.round(section.key("bits_per_s").number(1, (double) Contact.MAX_BITS_PER_SECOND));
    long delay = section.key("delay_s").millis();
    long endDelay = section.optional("end_delay_s").map(Section.Value::millis).orElse(delay);
    if (delay - endDelay >= length) {
      throw section.key("end_delay_s").fault("the delay cannot shrink as fast as time passes");
    }
    long cap =
        section
            .optional("max_bytes_per_day")
            .map(
                v ->
                    Math.round(
                        v.number(
                            (double) Contact.LEAST_BYTES_PER_DAY,
                            (double) Contact.MOST_BYTES_PER_DAY)))
            .orElse(0L);
    Channel channel =
        new Channel(
            section.optional("via").map(Section.Value::text).orElse(""),
            section.flag("backup", false),
            section.optional("spare_share").map(value -> value.number(0, 1)).orElse(null));
    List<Contact> contacts =
        spans.stream()
            .map(
                s ->
                    new Contact(
                        s.from(),
                        s.to(),
                        s.startMs(),
                        s.endMs(),
                        every,
                        rate,
                        delay,
                        endDelay,
                        until,
                        cap,
                        channel))
            .toList();
    contacts
        .getFirst()
        .fault()
        .ifPresent(
            cause -> {
              throw section.fault("bad contact: " + cause);
            });
    return contacts;
  }

  List<Blackout> blackouts(Section section) {
    return spans(section).stream()
        .map(span -> new Blackout(span.from(), span.to(), span.startMs(), span.endMs()))
        .toList();
  }

  private List<Span> spans(Section section) {
    String from = party(section.key("from"));
    String to = party(section.key("to"));
    if (from.equals(to)) {
      throw section.key("to").fault("is the same as from");
    }
    long start = time.apply(section.key(startKey));
    long end = time.apply(section.key(endKey));
    if (end <= start) {
      throw section.key(endKey).fault("must be after " + startKey);
    }
    Span forward = new Span(from, to, start, end);
    return section.flag("both_ways", false)
        ? List.of(forward, new Span(to, from, start, end))
        : List.of(forward);
  }

  /** With no parties given, any name will do. */
  private String party(Section.Value value) {
    return parties == null
        ? value.parsed(Labels::check)
        : Labels.among(value, parties, "an island or relay");
  }

  /** The items of an array of tables, each of which gives several values. */
  static <T> List<T> all(Section top, String key, Function<Section, List<T>> reader) {
    return top.list(key, item -> item.table(reader)).stream().flatMap(List::stream).toList();
  }
}
