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

  /** What ION takes a stop of -1 for: 19 January 2038. */
  private static final long END_OF_TIME_MS = Integer.MAX_VALUE * 1000L;

  private static final long MAX_NODE = 0xffff_ffffL;
  private static final String OTHER_COMMAND = "a command that changes no contact or range";

  /** A contact with its bytes a second, or a range with its seconds. */
  private record Span(int line, long start, long end, long value) {}

  private record Pair(long from, long to) {}

  private final Path file;
  private final Map<Pair, NavigableMap<Long, Span>> contacts = new LinkedHashMap<>();
  private final Map<Pair, NavigableMap<Long, Span>> ranges = new LinkedHashMap<>();
  private final List<String> warnings = new ArrayList<>();
  private final Map<String, List<Integer>> leftOut = new LinkedHashMap<>();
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
    plan.leftOut.forEach(plan::warnOfLeftOut);
    return new PlanFile("ION", all, plan.warnings);
  }

  /**
   * As in ION, only a command's first letter counts. Real files mix in other programs' commands.
   */
  private void command(int line, List<String> words) {
    if (words.getFirst().isEmpty()) {
      return;
    }
    char letter = words.getFirst().charAt(0);
    String subject = words.size() < 2 ? "" : words.get(1);
    if (letter == '@') {
      require(words.size() == 2, "@ TIME");
      if (subject.equals("0")) {
        throw new IllegalArgumentException(
            "'@ 0' means the moment of loading, on which parties would disagree; give a date");
      }
      context = new PlanFile.Context(context.parties(), time(subject));
    } else if (subject.equals("contact") || subject.equals("range")) {
      boolean isContact = subject.equals("contact");
      switch (letter) {
        case 'a' -> add(line, words, isContact);
        case 'd' -> delete(words, isContact ? contacts : ranges);
        case 'c' -> change(line, words, isContact);
        case 'i', 'l', 'b' -> leaveOut(line, OTHER_COMMAND);
        default ->
            throw new IllegalArgumentException(
                "'" + words.getFirst() + "' is no command for a " + subject);
      }
    } else if (letter == 'a' && words.size() > 2 && words.get(2).matches("\\+\\d+|\\d+/.*:\\d+")) {
      throw new IllegalArgumentException("'" + subject + "' is neither 'contact' nor 'range'");
    } else {
      leaveOut(line, OTHER_COMMAND);
    }
  }

  /** Whether a line is about two parties. If not, it is noted as left out. */
  private boolean joinsParties(int line, Pair pair) {
    if (pair.from() == pair.to()) {
      leaveOut(line, "a loopback or a registration");
      return false;
    }
    for (long node : List.of(pair.from(), pair.to())) {
      if (!context.has(node)) {
        String name = (node >>> 32 == 0 ? "" : (node >>> 32) + ".") + (node & MAX_NODE);
        leaveOut(line, "node " + name + " is no party of the federation, so its contact or range");
        return false;
      }
    }
    return true;
  }

  private void add(int line, List<String> words, boolean isContact) {
    require(
        words.size() == 7 || (isContact && words.size() == 8),
        isContact
            ? "a contact START STOP FROM TO BYTES_PER_SECOND [CONFIDENCE]"
            : "a range START STOP FROM TO SECONDS");
    Pair pair = pair(words, 4);
    if (!joinsParties(line, pair)) {
      return;
    }
    if (isContact && (LEFT_OUT.contains(words.get(2)) || words.get(3).equals("0"))) {
      warn(line, "a hypothetical contact is left out");
      return;
    }
    long end = words.get(3).equals("-1") ? END_OF_TIME_MS : time(words.get(3));
    Span span = new Span(line, time(words.get(2)), end, number(words.get(6)));
    if (span.end() <= span.start()) {
      warn(line, "a " + words.get(1) + " that ends before it starts is left out");
      return;
    }
    if (words.size() == 8 && !words.get(7).matches("1(\\.0*)?")) {
      warn(line, "this contact counts as certain, whatever its confidence");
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
    NavigableMap<Long, Span> spans = table.getOrDefault(pair(words, 3), new TreeMap<>());
    if (words.get(2).equals("*")) {
      spans.clear();
    } else if (!LEFT_OUT.contains(words.get(2))) {
      spans.remove(time(words.get(2)));
    }
  }

  private void change(int line, List<String> words, boolean isContact) {
    require(
        isContact && (words.size() == 6 || words.size() == 7),
        "c contact START FROM TO BYTES_PER_SECOND [CONFIDENCE]");
    if (!joinsParties(line, pair(words, 3)) || LEFT_OUT.contains(words.get(2))) {
      return;
    }
    long rate = number(words.get(5));
    Span changed =
        contacts
            .getOrDefault(pair(words, 3), new TreeMap<>())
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

  private static Pair pair(List<String> words, int at) {
    return new Pair(node(words.get(at)), node(words.get(at + 1)));
  }

  /** A number, or ALLOCATOR.NODE as in RFC 9758, whose allocator is the number's upper half. */
  private static long node(String text) {
    int dot = text.indexOf('.');
    try {
      return dot < 0
          ? Long.parseUnsignedLong(text)
          : (long) Integer.parseUnsignedInt(text.substring(0, dot)) << 32
              | Integer.toUnsignedLong(Integer.parseUnsignedInt(text.substring(dot + 1)));
    } catch (NumberFormatException e) {
      throw new IllegalArgumentException("'" + text + "' is neither NODE nor ALLOCATOR.NODE", e);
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

  private void leaveOut(int line, String what) {
    leftOut.computeIfAbsent(what, _ -> new ArrayList<>()).add(line);
  }

  /** A mission's plan may have thousands of such lines, so each kind gets one warning. */
  private void warnOfLeftOut(String what, List<Integer> lines) {
    String more =
        lines.size() == 1
            ? ""
            : ", and %d more up to line %d".formatted(lines.size() - 1, lines.getLast());
    warn(lines.getFirst(), what + " is left out" + more);
  }

  private void warn(int line, String text) {
    warnings.add(file + ":" + line + ": " + text);
  }
}
