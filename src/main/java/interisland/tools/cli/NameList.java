package interisland.tools.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.regex.Pattern.CASE_INSENSITIVE;

import interisland.base.health.Refusal;
import interisland.dns.Name;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.xbill.DNS.DClass;
import org.xbill.DNS.Type;

/**
 * Finds the domain names in a list as people make them: bare, counted or ranked, or as a hosts
 * file, URLs or a query log. A line whose names are in doubt is refused.
 */
final class NameList {
  private static final long MAX_FILE_BYTES = 64 << 20;

  /** Neither a log's port, as in 192.0.2.1#53, nor a spreadsheet's error begins a comment. */
  private static final Pattern COMMENT =
      Pattern.compile("(?!(?<=\\p{XDigit})#\\d|#(N/A|DIV/0!|NAME\\?|NUM!|REF!|VALUE!))#.*");

  /** A URL with a path may have commas. Other fields end at them, and at quotes outside a word. */
  private static final Pattern FIELD =
      Pattern.compile(
          "\\w++://[^\\h\"',;/]++/(?:(?![,;]\\w+://)[^\\h\"])*+|(?:\\\\.|\\b'\\b|[^\\h\"',;|()\\[\\]])++");

  private static final Pattern URL =
      Pattern.compile(
          "(?:[\\w+]+://(?:[^/@]*@)?|(?=[^/:]*\\.[a-zA-Z]))([^/:?@]+)(?::\\d*)?(?:[/?].*)?");

  private static final Pattern ADDRESS =
      Pattern.compile("\\d+(\\.\\d+){3}|\\p{XDigit}*:\\p{XDigit}*:[\\p{XDigit}:.]*(%\\w+)?");

  /** A count, a rank or a time. One with a unit, such as 1.5k, looks much like a name. */
  private static final Pattern NUMBER =
      Pattern.compile(
          "\\P{L}*|\\d+\\.\\d+([km]|[mu]?s|e[+-]?\\d+)|[\\d-]+T\\d+:.*", CASE_INSENSITIVE);

  private static final Pattern NAME = Pattern.compile("(?:[\\w.+'-]|\\\\[ -~])++");

  /** Any sign but a dot or a hyphen, escaped or not, and the start of a name with no letter. */
  private static final Pattern SPECIAL =
      Pattern.compile("\\\\\\D|[^\\w.\\\\-]|^(?=[\\d_.-]++$)[^.]");

  private static final Pattern COLUMN_TITLE =
      Pattern.compile(
          "(\\w+_)?(q?name|domain|host|hostname|fqdn|url|origin|site|query)s?", CASE_INSENSITIVE);

  private enum Kind {
    FIGURE,
    /** It has no dot. */
    WORD,
    NAME,
    /** It has a dot and a letter, but is no name. */
    ODD
  }

  private record Field(String text, Kind kind) {
    static Field of(String written) {
      Matcher url = URL.matcher(written);
      String text = url.matches() ? url.group(1) : written;
      String bare = text.replaceFirst("#\\d+:?$", "");
      if (!text.equals(".")
          && !text.contains("\\")
          && (NUMBER.matcher(bare).matches() || ADDRESS.matcher(bare).matches())) {
        return new Field(text, Kind.FIGURE);
      }
      return new Field(
          text,
          !text.contains(".") ? Kind.WORD : NAME.matcher(text).matches() ? Kind.NAME : Kind.ODD);
    }

    Name name() {
      if (text.startsWith("*")) {
        throw Refusal.invalid(
            "'%s' is a pattern; list its names, or `subscribe` to its zone".formatted(text));
      }
      Name name = Name.of(text);
      if (!NAME.matcher(text).matches()) {
        throw Refusal.invalid("'%s' is not a domain name".formatted(text));
      }
      return name;
    }
  }

  private final Path file;
  private final Consumer<String> warnings;
  private final Set<String> warned = new LinkedHashSet<>();
  private int line;

  private NameList(Path file, Consumer<String> warnings) {
    this.file = file;
    this.warnings = warnings;
  }

  /** Gives each name once, or refuses the whole file. */
  static List<Name> read(Path file, Consumer<String> warnings) throws IOException {
    if (Files.size(file) > MAX_FILE_BYTES) {
      throw new Refusal(
          Refusal.Reason.TOO_LARGE, file + ": is over " + (MAX_FILE_BYTES >> 20) + " MiB");
    }
    return new NameList(file, warnings)
        .read(new String(Files.readAllBytes(file), UTF_8).replace("\ufeff", ""));
  }

  /** Spells a name of a zone file so that no part of it passes for a separator or a figure. */
  static String line(String name) {
    return SPECIAL
        .matcher(name)
        .replaceAll(found -> "\\\\%03d".formatted((int) name.charAt(found.end() - 1)));
  }

  private List<Name> read(String text) {
    Set<Name> names = new LinkedHashSet<>();
    for (String each : text.lines().toList()) {
      line++;
      try {
        if (each.indexOf(0) >= 0) {
          throw Refusal.invalid("there is a zero byte; save the list as text in UTF-8");
        }
        names.addAll(namesIn(fields(each)));
      } catch (Refusal bad) {
        throw new Refusal(bad.reason(), file + ":" + line + ": " + bad.getMessage());
      }
    }
    if (names.isEmpty()) {
      warnings.accept(file + " has no names");
    }
    return List.copyOf(names);
  }

  /** Rules, bullets and other bare punctuation are left out. */
  private static List<Field> fields(String text) {
    return FIELD
        .matcher(COMMENT.matcher(text).replaceFirst(""))
        .results()
        .map(MatchResult::group)
        .filter(field -> field.equals(".") || field.chars().anyMatch(Character::isLetterOrDigit))
        .map(Field::of)
        .toList();
  }

  private List<Name> namesIn(List<Field> fields) {
    if (fields.isEmpty()) {
      return List.of();
    }
    List<Field> words = only(fields, Kind.WORD).toList();
    Field first = fields.getFirst();
    if (first.kind == Kind.NAME && !words.isEmpty() && isAboutItsFirstName(fields)) {
      return List.of(first.name());
    }
    List<Name> names =
        Stream.concat(only(fields, Kind.NAME), only(fields, Kind.ODD))
            .map(Field::name)
            .distinct()
            .toList();
    if (ADDRESS.matcher(first.text).matches() && !words.isEmpty()) {
      if (words.stream().anyMatch(word -> !isTypeOrClass(word))) {
        warnOnce(
            "left out '%s', and any other name after an address that has no dot", words.getFirst());
      }
      return names;
    }
    if (names.size() > 1 && !words.isEmpty()) {
      throw Refusal.invalid(
          "%s or %s may be meant; keep only the column of names"
              .formatted(names.get(0), names.get(1)));
    }
    return names.isEmpty() ? withoutDots(fields, words) : names;
  }

  /**
   * Whether the rest is that name's record, or a remark that names only its zones. A log's line may
   * begin with the name of the client.
   */
  private static boolean isAboutItsFirstName(List<Field> fields) {
    Name first = fields.getFirst().name();
    List<Field> rest = fields.subList(1, fields.size());
    boolean isRecord =
        rest.stream()
            .takeWhile(field -> field.kind == Kind.FIGURE || isTypeOrClass(field))
            .map(field -> Type.value(field.text))
            .anyMatch(type -> type >= 0 && type != Type.A && type != Type.AAAA);
    return isRecord
        || rest.stream()
            .filter(field -> field.kind == Kind.NAME || field.kind == Kind.ODD)
            .allMatch(field -> first.isWithin(field.name()));
  }

  /** Such a line has the titles of columns, or a name of one label. */
  private List<Name> withoutDots(List<Field> fields, List<Field> words) {
    if (words.size() == fields.size()
        && words.stream().anyMatch(word -> COLUMN_TITLE.matcher(word.text).matches())) {
      warnOnce("took '%s' for the title of a column", words.getFirst());
      return List.of();
    }
    if (words.isEmpty() || !words.stream().skip(1).allMatch(NameList::isTypeOrClass)) {
      throw Refusal.invalid("found no domain name; delete the line, or begin it with #");
    }
    Name name = words.getFirst().name();
    warnOnce("took '%s', and any other lone word, for a top-level name", words.getFirst());
    return List.of(name);
  }

  private static Stream<Field> only(List<Field> fields, Kind kind) {
    return fields.stream().filter(field -> field.kind == kind);
  }

  private static boolean isTypeOrClass(Field word) {
    return Type.value(word.text) >= 0 || DClass.value(word.text) >= 0;
  }

  private void warnOnce(String format, Field field) {
    if (warned.add(format)) {
      warnings.accept(file + ":" + line + ": " + format.formatted(field.text));
    }
  }
}
