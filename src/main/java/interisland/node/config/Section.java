package interisland.node.config;

import static interisland.base.health.Refusal.invalid;

import interisland.base.codec.MalformedException;
import interisland.base.health.Refusal;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.InetSocketAddress;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tomlj.TomlArray;
import org.tomlj.TomlPosition;
import org.tomlj.TomlTable;

/**
 * One table of a TOML file, read key by key. Every fault is a {@link Refusal} that names the file,
 * the line and the cause, and a key that its reader never asks for is a fault.
 */
public final class Section {
  public static final long MAX_FILE_BYTES = 64 << 20;

  private final TomlText source;
  private final Path file;
  private final boolean top;
  private final TomlTable table;
  private final int line;
  private final Set<String> known = new TreeSet<>();

  private Section(TomlText source, TomlTable table, int line, boolean top) {
    this.source = source;
    this.table = table;
    this.line = line;
    this.top = top;
    file = source.file();
  }

  private static Section top(TomlText source) {
    return new Section(source, source.parse(), 1, true);
  }

  /** Reads a whole file with the reader of its top table. */
  public static <T> T read(Path file, Function<Section, T> reader) {
    return top(TomlText.of(file, false)).readWith(reader);
  }

  /** As {@link #read}, for a reader that wants only some of the keys. */
  static <T> T readPart(Path file, Function<Section, T> reader) {
    return reader.apply(top(TomlText.of(file, false)));
  }

  /** As {@link #read}, but a fault of syntax quotes nothing, as it may reach a log or an alarm. */
  static <T> T readSecret(Path file, Function<Section, T> reader) {
    return top(TomlText.of(file, true)).readWith(reader);
  }

  /** The keys of a file's top table, which tell what kind of file it is. */
  public static Set<String> topKeys(Path file) {
    return TomlText.of(file, false).parse().keySet();
  }

  /** A file's text, without any byte order mark. */
  static String text(Path file) {
    String text;
    try {
      if (Files.size(file) > MAX_FILE_BYTES) {
        throw invalid(file + ": larger than the limit of " + MAX_FILE_BYTES + " bytes");
      }
      text = Files.readString(file);
    } catch (NoSuchFileException e) {
      throw invalid(file + ": no such file");
    } catch (CharacterCodingException e) {
      throw invalid(file + ": not UTF-8 text");
    } catch (IOException e) {
      throw invalid(file + ": cannot be read: " + e);
    }
    return text.startsWith("\uFEFF") ? text.substring(1) : text;
  }

  private <T> T readWith(Function<Section, T> reader) {
    T value = reader.apply(this);
    for (String key : table.keySet()) {
      if (!known.contains(key)) {
        String keys = String.join(", ", known);
        throw key(key).fault("unknown key; the keys here are " + keys);
      }
    }
    return value;
  }

  public Path file() {
    return file;
  }

  /** A key that must be there. */
  public Value key(String key) {
    return optional(key).orElseThrow(() -> fault("the key " + key + " is missing" + nearTo(key)));
  }

  public Optional<Value> optional(String key) {
    known.add(key);
    List<String> path = List.of(key);
    return Optional.ofNullable(table.get(path))
        .map(raw -> new Value(key, raw, lineOf(table.inputPositionOf(path))));
  }

  /** The items of an array, or none if the key is absent. */
  public <T> List<T> list(String key, Function<Value, T> reader) {
    List<T> items = new ArrayList<>();
    optional(key).ifPresent(value -> items.addAll(value.list(reader)));
    for (TomlText later : top ? source.laterItems(key) : List.<TomlText>of()) {
      items.addAll(top(later).list(key, reader));
    }
    return Collections.unmodifiableList(items);
  }

  /** The entries, in the file's order, of a table whose keys are names; none if it is absent. */
  public <T> List<T> entries(String key, Function<Value, T> reader) {
    return optional(key).map(value -> value.table(all -> all.each(reader))).orElse(List.of());
  }

  public boolean flag(String key, boolean otherwise) {
    return optional(key).map(Value::flag).orElse(otherwise);
  }

  public Refusal fault(String cause) {
    return invalid(file + ":" + line + ": " + cause);
  }

  <T> List<T> each(Function<Value, T> reader) {
    return table.keySet().stream().map(this::key).map(reader).toList();
  }

  /** A missing key is most often a misspelt one. */
  private String nearTo(String key) {
    return table.keySet().stream()
        .filter(other -> !known.contains(other) && other.regionMatches(true, 0, key, 0, 3))
        .findFirst()
        .map(other -> " (is " + other + " on line " + key(other).line + " meant to be it?)")
        .orElse("");
  }

  private int lineOf(@Nullable TomlPosition position) {
    return position == null ? line : source.lineInFile(position.line());
  }

  /** The value of one key, or one item of its array. */
  public final class Value {
    /** About 3,000 years, so that sums of times cannot overflow even in microseconds. */
    private static final double MAX_SECONDS = 1e11;

    private final String key;
    private final Object raw;
    private final int line;

    private Value(String key, Object raw, int line) {
      this.key = key;
      this.raw = raw;
      this.line = line;
    }

    public String key() {
      return key;
    }

    public String text() {
      return as(String.class, "text in quotes");
    }

    /** Text that a parser accepts. The parser's complaint becomes the cause. */
    public <T> T parsed(Function<String, T> parser) {
      String text = text();
      return checked(() -> parser.apply(text));
    }

    /** Puts this value's place in front of any complaint. */
    public <T> T checked(Supplier<T> step) {
      try {
        return step.get();
      } catch (Refusal | MalformedException | IllegalArgumentException e) {
        throw fault(String.valueOf(e.getMessage()));
      }
    }

    public boolean flag() {
      return as(Boolean.class, "true or false");
    }

    public double number(double least, double most) {
      double value = as(Number.class, "a number").doubleValue();
      if (!(value >= least && value <= most)) {
        throw fault("must be from " + plain(least) + " to " + plain(most) + ", not " + raw);
      }
      return value;
    }

    public long whole(long least, long most) {
      double value = number((double) least, (double) most);
      if (value != Math.rint(value)) {
        throw fault("must be a whole number, not " + raw);
      }
      return ((Number) raw).longValue();
    }

    public int count(int least, int most) {
      return (int) whole(least, most);
    }

    /** A number of seconds, as milliseconds. */
    public long millis() {
      return Math.round(number(0, MAX_SECONDS) * 1000);
    }

    /** A date and time, as Unix milliseconds. */
    public long instant() {
      return as(
              OffsetDateTime.class,
              "a time with its zone and no quotes, such as 2031-05-04T09:00:00Z")
          .toInstant()
          .toEpochMilli();
    }

    /** A path, taken from the folder of the file that gives it. */
    public Path path() {
      return parsed(text -> file.toAbsolutePath().resolveSibling(text).normalize());
    }

    public InetSocketAddress address() {
      return parsed(Addresses::parse);
    }

    public boolean isTable() {
      return raw instanceof TomlTable;
    }

    public <T> T table(Function<Section, T> reader) {
      return new Section(source, unread(), line, false).readWith(reader);
    }

    /** A table that another reader will check. */
    TomlTable unread() {
      return as(TomlTable.class, "a table");
    }

    public <T> List<T> list(Function<Value, T> reader) {
      TomlArray array = as(TomlArray.class, "a list in [brackets]");
      return IntStream.range(0, array.size())
          .mapToObj(
              i -> reader.apply(new Value(key, array.get(i), lineOf(array.inputPositionOf(i)))))
          .toList();
    }

    public Refusal fault(String cause) {
      return invalid(file + ":" + line + ": " + key + ": " + cause);
    }

    private <T> T as(Class<T> type, String description) {
      if (!type.isInstance(raw)) {
        throw fault("must be " + description);
      }
      return type.cast(raw);
    }

    private static String plain(double number) {
      return BigDecimal.valueOf(number).stripTrailingZeros().toPlainString();
    }
  }
}
