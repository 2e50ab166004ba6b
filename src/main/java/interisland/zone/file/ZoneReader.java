package interisland.zone.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import interisland.base.health.Refusal;
import interisland.dns.Rr;
import interisland.dns.Wire;
import interisland.dns.Words;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Name;
import org.xbill.DNS.Type;

/**
 * Reads the records and directives of one zone's text, once. dnsjava's master file reader takes a
 * relative $ORIGIN as absolute, and alters UTF-8 text.
 */
final class ZoneReader {
  static final int MAX_INCLUDE_DEPTH = 16;
  static final int MAX_GENERATED_RECORDS = 1 << 24;
  static final int MAX_GENERATED_BYTES = 1 << 30;

  private static final Pattern RANGE = Pattern.compile("(\\d{1,10})-(\\d{1,10})(?:/(\\d{1,10}))?");

  /** Takes each record with its place. It hears of marks before an SOA, and again at the end. */
  interface Sink {
    void accept(Rr record, String file, int line);

    /** Hears that the text has the {@link ZoneText#HIDDEN_MARK}. */
    default void hidden() {}

    /** Hears of each base that the text names. */
    default void base(Base base, String file) {}
  }

  private final Sink sink;
  private @Nullable Name origin;
  private @Nullable Name owner;
  private int defaultTtl = Fields.NO_TTL;
  private int lastTtl = Fields.NO_TTL;
  private int includeDepth;
  private long generated;
  private long generatedBytes;

  ZoneReader(Sink sink, interisland.dns.@Nullable Name origin) {
    this.sink = sink;
    this.origin = origin == null ? null : origin.toDnsjava();
  }

  void read(Path file) {
    try {
      include(file);
    } catch (IOException e) {
      throw new Refusal(Refusal.Reason.INVALID, String.valueOf(e.getMessage()));
    }
  }

  void read(byte[] text, String label) {
    try {
      read(new Entries(new ByteArrayInputStream(text)), label, null);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Reads text from a file, or with null from a client, who may not name files. */
  private void read(Entries entries, String label, @Nullable Path file) {
    try {
      while (entries.next()) {
        // An indented directive is a common slip, and can mean nothing else.
        if (entries.words().getFirst().startsWith("$")) {
          directive(entries, label, file);
        } else {
          Rr record = record(entries);
          if (record.type() == Type.SOA) {
            tellMarks(entries, label);
          }
          sink.accept(record, label, entries.line());
        }
      }
      tellMarks(entries, label);
    } catch (IOException e) {
      throw new Refusal(
          Refusal.Reason.INVALID, label + ":" + entries.line() + ": " + e.getMessage());
    }
  }

  private void tellMarks(Entries entries, String label) {
    if (entries.markedHidden()) {
      sink.hidden();
    }
    entries.bases().forEach(base -> sink.base(base, label));
  }

  private void include(Path file) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      read(new Entries(in), file.toString(), file);
    } catch (NoSuchFileException e) {
      throw new IOException(file + ": no such file", e);
    } catch (AccessDeniedException e) {
      throw new IOException(file + ": permission denied", e);
    } catch (IOException e) {
      throw new IOException(file + ": " + e.getMessage(), e);
    }
  }

  private Rr record(Entries entries) throws IOException {
    if (!entries.indented()) {
      owner = Fields.name(entries.words().getFirst(), origin);
    }
    Name name = owner;
    if (name == null) {
      throw new IOException("the line starts with a blank, but no earlier line names an owner");
    }
    Fields fields = Fields.of(entries.words(), entries.indented() ? 0 : 1);
    if (fields.type() == Type.SOA) {
      origin = origin == null ? name : origin;
      if (fields.ttl() == Fields.NO_TTL
          && defaultTtl == Fields.NO_TTL
          && lastTtl == Fields.NO_TTL) {
        // Files from before $TTL take the SOA's last field.
        byte[] data = fields.toRecord(name, 0, origin).data();
        lastTtl = data.length < 4 ? 0 : Math.max(0, Wire.u32(data, data.length - Integer.BYTES));
      }
    }
    return fields.toRecord(name, ttl(fields), origin);
  }

  private int ttl(Fields fields) throws IOException {
    if (fields.ttl() != Fields.NO_TTL) {
      lastTtl = fields.ttl();
      return lastTtl;
    }
    if (defaultTtl == Fields.NO_TTL && lastTtl == Fields.NO_TTL) {
      throw new IOException("the record has no TTL, and no $TTL line comes before it");
    }
    return defaultTtl == Fields.NO_TTL ? lastTtl : defaultTtl;
  }

  private void directive(Entries entries, String label, @Nullable Path file) throws IOException {
    List<String> words = entries.words();
    switch (words.getFirst().toUpperCase(Locale.ROOT)) {
      case "$ORIGIN" -> origin = newOrigin(argument(words, 1));
      case "$TTL" -> defaultTtl = Fields.ttl(argument(words, 1));
      case "$INCLUDE" -> include(words, file);
      case "$GENERATE" -> generate(words, label, entries.line());
      default -> throw new IOException(words.getFirst() + " is not a known directive");
    }
  }

  private Name newOrigin(String word) throws IOException {
    return Fields.name(word, origin == null ? Name.root : origin);
  }

  private static String argument(List<String> words, int most) throws IOException {
    if (words.size() < 2 || words.size() > most + 1) {
      throw new IOException(words.getFirst() + " has the wrong number of arguments");
    }
    return words.get(1);
  }

  private void include(List<String> words, @Nullable Path from) throws IOException {
    if (from == null) {
      throw new IOException("$INCLUDE works only in a file");
    }
    if (includeDepth == MAX_INCLUDE_DEPTH) {
      throw new IOException("$INCLUDE nests over " + MAX_INCLUDE_DEPTH + " deep; is it a loop?");
    }
    Path file = included(words, from);
    Name outerOrigin = origin;
    Name outerOwner = owner;
    origin = words.size() > 2 ? newOrigin(words.get(2)) : origin;
    includeDepth++;
    include(file);
    includeDepth--;
    origin = outerOrigin == null ? origin : outerOrigin;
    owner = outerOwner;
  }

  /** The file that an $INCLUDE names. */
  static Path included(List<String> words, Path from) throws IOException {
    // A file name is written as a TXT string is.
    Rr text = new Fields(0, Type.TXT, List.of(argument(words, 2))).toRecord(Name.root, 0, null);
    try {
      return from.resolveSibling(new String(text.data(), 1, text.data().length - 1, UTF_8));
    } catch (InvalidPathException e) {
      throw new IOException(words.get(1) + " is not a file name", e);
    }
  }

  private void generate(List<String> words, String label, int line) throws IOException {
    Matcher range = RANGE.matcher(words.size() > 1 ? words.get(1) : "");
    if (!range.matches()) {
      throw new IOException("$GENERATE needs a range, as in 1-100 or 0-254/2");
    }
    long start = Long.parseLong(range.group(1));
    long end = Long.parseLong(range.group(2));
    long step = range.group(3) == null ? 1 : Long.parseLong(range.group(3));
    if (start > end || step == 0 || (end - start) / step >= MAX_GENERATED_RECORDS) {
      throw new IOException("$GENERATE must make 1 to " + MAX_GENERATED_RECORDS + " records");
    }
    generated += (end - start) / step + 1;
    if (generated > MAX_GENERATED_RECORDS) {
      throw new IOException(
          "a zone's $GENERATE lines may make " + MAX_GENERATED_RECORDS + " records in all");
    }
    generatedBytes +=
        ((end - start) / step + 1) * String.join(" ", words.subList(2, words.size())).length();
    if (generatedBytes > MAX_GENERATED_BYTES) {
      throw new IOException("a zone's $GENERATE lines may stand for 1 GiB of text in all");
    }
    Fields fields = Fields.of(words, 3);
    int ttl = ttl(fields);
    Template owners = new Template(words.get(2));
    // Quotes around the whole of the data only hold its words together.
    Template data =
        new Template(
            fields.data().size() == 1
                ? Words.unquoted(fields.data().getFirst()).replace("\\\"", "\"")
                : String.join(" ", fields.data()));
    for (long value = start; value <= end; value += step) {
      Entries made = new Entries(data.fill(value));
      var _ = made.next();
      Name name = Fields.name(owners.fill(value), origin);
      sink.accept(
          new Fields(ttl, fields.type(), made.words()).toRecord(name, ttl, origin), label, line);
    }
  }
}
