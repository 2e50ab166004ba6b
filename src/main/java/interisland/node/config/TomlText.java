package interisland.node.config;

import static interisland.base.health.Refusal.invalid;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.tomlj.Toml;
import org.tomlj.TomlParseError;
import org.tomlj.TomlParseOptions;
import org.tomlj.TomlParseResult;
import org.tomlj.TomlTable;

/**
 * TOML text, cut down to what tomlj can bear. Its time grows with the square of a run of blank or
 * comment lines, so those are dropped. It needs about a hundred times its input in memory, so each
 * contact and blackout after the first becomes a text of its own, to be parsed in its turn.
 */
final class TomlText {
  static final int MAX_ITEMS = 100_000;

  /** For all that is parsed at once. */
  static final int MAX_CHARS = 8 << 20;

  private static final Pattern TOKEN =
      Pattern.compile(
          String.join(
              "|",
              "\"\"\"(?:[^\"\\\\]|\\\\.|\"(?!\"\"))*+\"{0,5}",
              "'''(?:[^']|'(?!''))*+'{0,5}",
              "\"(?:[^\"\\\\\\n]|\\\\[^\\n])*+\"?",
              "'[^'\\n]*+'?",
              "#[^\\r\\n]*+",
              "[ \\t]++",
              "\\r\\n",
              "[^\"'#\\[\\]{},\\s]++",
              "."),
          Pattern.DOTALL);
  private static final Pattern LONG_LIST =
      Pattern.compile(
          "(?<header>\\[\\[)?[ \\t]*+[\"']?(?<key>contacts|blackouts)[\"']?[ \\t]*+(]]|=)");
  private static final Pattern LINE = Pattern.compile("(?<=at line )\\d+(?=, column)");

  private final Path file;
  private final boolean secret;
  private final StringBuilder text = new StringBuilder();

  /** Where in the file each line of the text is. */
  private final List<Integer> lines = new ArrayList<>();

  private final Map<String, List<TomlText>> laterItems = new HashMap<>(0);
  private boolean lineOpen;

  private TomlText(Path file, boolean secret) {
    this.file = file;
    this.secret = secret;
  }

  /** A secret file's faults of syntax quote nothing, as they may reach a log or an alarm. */
  static TomlText of(Path file, boolean secret) {
    TomlText top = new TomlText(file, secret);
    top.new Cutter(Section.text(file)).run();
    return top;
  }

  Path file() {
    return file;
  }

  /** The rest of a top-level list. Each text has that key, with one item. */
  List<TomlText> laterItems(String key) {
    return laterItems.getOrDefault(key, List.of());
  }

  int lineInFile(int line) {
    return lines.isEmpty() ? 1 : lines.get(Math.clamp(line, 1, lines.size()) - 1);
  }

  TomlTable parse() {
    TomlParseResult result = Toml.parse(text.toString(), TomlParseOptions.sourceless());
    if (!result.hasErrors()) {
      return result;
    }
    TomlParseError first = result.errors().getFirst();
    String cause =
        secret
            ? "not valid TOML at column %d; is a quotation mark missing?"
                .formatted(first.position().column())
            : LINE.matcher(String.valueOf(first.getMessage()))
                .replaceAll(line -> Integer.toString(lineInFile(Integer.parseInt(line.group()))));
    throw invalid(file + ":" + lineInFile(first.position().line()) + ": " + cause);
  }

  private void append(String token, int line) {
    if (!lineOpen) {
      lines.add(line);
      lineOpen = true;
    }
    text.append(token);
    for (int at = token.indexOf('\n'), next = line; at >= 0; at = token.indexOf('\n', at + 1)) {
      lines.add(++next);
    }
    if (text.length() > MAX_CHARS) {
      throw invalid(
          "%s:%d: over the limit of %d MiB, contacts, blackouts and comments aside"
              .formatted(file, line, MAX_CHARS >> 20));
    }
  }

  private void endLine() {
    text.append(lineOpen ? "\n" : "");
    lineOpen = false;
  }

  /** Deals a file's tokens out to the top text and the later items. It checks no syntax. */
  private final class Cutter {
    private final String source;
    private TomlText into = TomlText.this;
    private int line = 1;
    private int depth;
    private boolean inTable;

    /** The long list that is being written within brackets. */
    private @Nullable String inline;

    /** Where the top text has a comma that only blanks have followed, or -1. */
    private int comma = -1;

    private int commaLines;

    Cutter(String source) {
      this.source = source;
    }

    void run() {
      String indent = "";
      for (Matcher next = TOKEN.matcher(source); next.find(); ) {
        String token = next.group();
        char first = token.charAt(0);
        if (token.equals("\n") || token.equals("\r\n")) {
          into.endLine();
          indent = "";
        } else if (first == ' ' || first == '\t') {
          indent = token;
        } else if (first != '#') {
          if (depth == 0 && !into.lineOpen) {
            startStatement(next.start());
          }
          take(indent, token);
          indent = "";
        }
        line += token.length() - token.replace("\n", "").length();
      }
    }

    private void startStatement(int at) {
      boolean header = source.charAt(at) == '[';
      inTable |= header;
      inline = null;
      if (header || !inTable) {
        Matcher list = LONG_LIST.matcher(source).region(at, source.length());
        String key = list.lookingAt() ? list.group("key") : null;
        into = header && key != null && laterItems.containsKey(key) ? item(key) : TomlText.this;
        if (key != null) {
          laterItems.putIfAbsent(key, new ArrayList<>());
          inline = header ? null : key;
        }
      }
    }

    private void take(String indent, String token) {
      if (inline != null && depth == 1 && comma >= 0 && token.equals("{")) {
        text.setLength(comma);
        lines.subList(commaLines, lines.size()).clear();
        lineOpen = true;
        into = item(inline);
        into.append(inline + "=[", line);
      } else {
        into.append(indent, line);
      }
      comma = depth == 1 && token.equals(",") ? text.length() : -1;
      commaLines = lines.size();
      into.append(token, line);
      depth += token.equals("[") || token.equals("{") ? 1 : 0;
      depth -= token.equals("]") || token.equals("}") ? 1 : 0;
      if (inline != null && depth == 1 && !into.equals(TomlText.this)) {
        into.append("]", line);
        into = TomlText.this;
      }
    }

    private TomlText item(String key) {
      List<TomlText> items = laterItems(key);
      if (items.size() + 1 >= MAX_ITEMS) {
        throw invalid("%s:%d: over the limit of %,d %s".formatted(file, line, MAX_ITEMS, key));
      }
      items.add(new TomlText(file, secret));
      return items.getLast();
    }
  }
}
