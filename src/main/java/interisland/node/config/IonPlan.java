package interisland.node.config;

import interisland.federation.plan.Contact;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.ResolverStyle;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Reads the contacts and ranges among ionadmin's commands. Rates there are bytes a second, and
 * times UTC.
 */
final class IonPlan {
  private static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("uuuu/M/d-H:m:s", Locale.ROOT)
          .withResolverStyle(ResolverStyle.STRICT);

  /** The starts of a hypothetical contact and of a registration, neither of which is kept. */
  private static final Set<String> LEFT_OUT = Set.of("0", "-1");

  /** A contact with its bytes a second, or a range with its seconds. */
  private record Span(int line, long start, long end, long value) {}

  private record Pair(long from, long to) {}

  private final Path file;
  private final Map<Pair, NavigableMap<Long, Span>> contacts = new LinkedHashMap<>();
  private final Map<Pair, NavigableMap<Long, Span>> ranges = new LinkedHashMap<>();
  private final List<String> warnings = new ArrayList<>();
  private PlanFile.Context context;

  private IonPlan(Path file, PlanFile.Context context) {
    this.file = file;
    this.context = context;
  }

  static PlanFile parse(String text, Path file, PlanFile.Context context) {
    IonPlan plan = new IonPlan(file, context);
    int number = 0;
    for (String line : text.lines().toList()) {
      try {
        plan.command(
            ++number,
            List.of(
                line.replaceFirst("#.*", "").strip().toLowerCase(Locale.ROOT).split("\\s+", -1)));
      } catch (IllegalArgumentException e) {
        throw PlanFile.fault(file, number, e.getMessage());
      }
    }
    List<Contact> all = new ArrayList<>();
    plan.contacts.forEach(
        (pair, spans) -> spans.values().forEach(contact -> plan.join(pair, contact, all)));
    return new PlanFile("ION", all, plan.warnings);
  }

  /** Real files mix in other commands, and those of other programs. */
  private void command(int line, List<String> words) {
    if (words.size() == 2 && words.getFirst().equals("@")) {
      if (words.getLast().equals("0")) {
        throw new IllegalArgumentException(
            "'@ 0' means the moment of loading, on which parties would disagree; give a date");
      }
      context = new PlanFile.Context(context.parties(), time(words.getLast()));
    } else if (words.size() >= 2
        && (words.get(1).equals("contact") || words.get(1).equals("range"))) {
      boolean isContact = words.get(1).equals("contact");
      switch (words.getFirst()) {
        case "a" -> add(line, words, isContact);
        case "d" -> delete(words, isContact ? contacts : ranges);
        case "c" -> change(words, isContact);
        default -> {}
      }
    }
  }

  private void add(int line, List<String> words, boolean isContact) {
    require(
        words.size() == 7 || (isContact && words.size() == 8),
        isContact
            ? "a contact START STOP FROM TO BYTES_PER_SECOND [CONFIDENCE]"
            : "a range START STOP FROM TO SECONDS");
    Pair pair = new Pair(number(words.get(4)), number(words.get(5)));
    if (pair.from() == pair.to() || words.get(2).equals("-1")) {
      return; // a loopback, or a node's registration
    }
    if (isContact && words.get(3).equals("0")) {
      warn(line, "a hypothetical contact is left out");
      return;
    }
    Span span = new Span(line, time(words.get(2)), time(words.get(3)), number(words.get(6)));
    if (span.end() <= span.start()) {
      warn(line, "a " + words.get(1) + " that ends before it starts is left out");
      return;
    }
    if (isContact) {
      var _ = List.of(context.name(pair.from()), context.name(pair.to()));
    }
    NavigableMap<Long, Span> spans =
        (isContact ? contacts : ranges).computeIfAbsent(pair, _ -> new TreeMap<>());
    Map.Entry<Long, Span> before = spans.lowerEntry(span.end());
    if (before != null && before.getValue().end() > span.start()) {
      throw new IllegalArgumentException(
          "it overlaps the " + words.get(1) + " on line " + before.getValue().line());
    }
    spans.put(span.start(), span);
  }

  private void delete(List<String> words, Map<Pair, NavigableMap<Long, Span>> table) {
    require(words.size() == 5, "d " + words.get(1) + " START FROM TO");
    NavigableMap<Long, Span> spans =
        table.getOrDefault(new Pair(number(words.get(3)), number(words.get(4))), new TreeMap<>());
    if (words.get(2).equals("*")) {
      spans.clear();
    } else if (!LEFT_OUT.contains(words.get(2))) {
      spans.remove(time(words.get(2)));
    }
  }

  private void change(List<String> words, boolean isContact) {
    require(
        isContact && (words.size() == 6 || words.size() == 7),
        "c contact START FROM TO BYTES_PER_SECOND [CONFIDENCE]");
    if (LEFT_OUT.contains(words.get(2))) {
      return;
    }
    long rate = number(words.get(5));
    Span changed =
        contacts
            .getOrDefault(new Pair(number(words.get(3)), number(words.get(4))), new TreeMap<>())
            .computeIfPresent(
                time(words.get(2)), (_, old) -> new Span(old.line(), old.start(), old.end(), rate));
    if (changed == null) {
      throw new IllegalArgumentException("no such contact was added before");
    }
  }

  /** Cuts a contact wherever its range changes. As in ION, a time without a range is not used. */
  private void join(Pair pair, Span contact, List<Contact> all) {
    NavigableMap<Long, Span> own = ranges.getOrDefault(pair, new TreeMap<>());
    // A range that is written with the lower node first covers the way back too.
    NavigableMap<Long, Span> mirrored =
        pair.from() > pair.to()
            ? ranges.getOrDefault(new Pair(pair.to(), pair.from()), new TreeMap<>())
            : own;
    long used = 0;
    for (long at = contact.start(), end; at < contact.end() && contact.value() > 0; at = end) {
      Span range = rangeAt(own, at);
      end = Math.min(contact.end(), range != null ? range.end() : nextStart(own, at));
      if (range == null) {
        range = rangeAt(mirrored, at);
        end = Math.min(end, range != null ? range.end() : nextStart(mirrored, at));
      }
      if (range != null) {
        long delay = range.value() * 1000;
        all.add(
            PlanFile.checked(
                new Contact(
                    context.name(pair.from()),
                    context.name(pair.to()),
                    at,
                    end,
                    0,
                    contact.value() * Byte.SIZE,
                    delay,
                    delay),
                file,
                contact.line()));
        used += end - at;
      }
    }
    if (contact.value() == 0) {
      warn(contact.line(), "a contact with a rate of 0 is left out");
    } else if (used < contact.end() - contact.start()) {
      warn(
          contact.line(),
          (used == 0 ? "this contact" : "part of this contact") + " has no range, and is left out");
    }
  }

  private static @Nullable Span rangeAt(NavigableMap<Long, Span> spans, long time) {
    Map.Entry<Long, Span> entry = spans.floorEntry(time);
    return entry != null && entry.getValue().end() > time ? entry.getValue() : null;
  }

  private static long nextStart(NavigableMap<Long, Span> spans, long time) {
    return Objects.requireNonNullElse(spans.higherKey(time), Long.MAX_VALUE);
  }

  private long time(String text) {
    if (text.startsWith("+")) {
      return context.start() + number(text.substring(1)) * 1000;
    }
    try {
      return Math.multiplyExact(
          LocalDateTime.parse(text, TIME).toEpochSecond(ZoneOffset.UTC), 1000);
    } catch (DateTimeException | ArithmeticException e) {
      throw new IllegalArgumentException(
          "'" + text + "' is neither +SECONDS nor yyyy/mm/dd-hh:mm:ss", e);
    }
  }

  private static long number(String text) {
    if (!text.matches("[0-9]{1,11}")) {
      throw new IllegalArgumentException("'" + text + "' is not a whole number of up to 11 digits");
    }
    return Long.parseLong(text);
  }

  private static void require(boolean fits, String form) {
    if (!fits) {
      throw new IllegalArgumentException("the form is: " + form);
    }
  }

  private void warn(int line, String text) {
    warnings.add(file + ":" + line + ": " + text);
  }
}
