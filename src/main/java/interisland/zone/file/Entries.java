package interisland.zone.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import interisland.base.health.Refusal;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Splits zone text into entries: the words of one line, or of several within parentheses. Quoted
 * text is a word of its own. Quotes and escapes stay as written, and a byte outside printable ASCII
 * becomes an escape.
 */
final class Entries {
  /** Above the text of the largest record, with every byte escaped. */
  static final int MAX_ENTRY_BYTES = 1 << 20;

  private static final int BUFFER_BYTES = 16 << 10;
  private static final byte[] BYTE_ORDER_MARK = {(byte) 0xef, (byte) 0xbb, (byte) 0xbf};

  /** A comment that an export wrote, after an editor may have changed its spacing or its case. */
  private static final Pattern MARK =
      Pattern.compile(
          "interisland:\\s*(?:(hidden)|base\\b\\s*([^\\s;]*)|copy\\s+(\\p{XDigit}{8})|loaded\\s+(\\S+\\s+\\S+\\s+since\\s+\\S+(?:\\s+parts\\s+\\S+)?))",
          Pattern.CASE_INSENSITIVE);

  private static final int MAX_MARK_BYTES = 1200;

  /** What a comment says, and its byte offsets in the text. */
  record Span(String text, long start, long end) {}

  private final @Nullable InputStream in;
  private final byte[] buffer;
  private final List<String> words = new ArrayList<>();
  private byte[] word = new byte[64];
  private int wordLength;
  private int at;
  private int end;
  private int line = 1;
  private int entryLine = 1;
  private boolean indented;
  private boolean markedHidden;
  private final List<Base> bases = new ArrayList<>();
  private int copy;
  private long bufferStart;
  private Consumer<Span> baseListener = _ -> {};
  private Consumer<Span> loadListener = _ -> {};

  Entries(InputStream in) throws IOException {
    this.in = in;
    buffer = new byte[BUFFER_BYTES];
    end = in.readNBytes(buffer, 0, buffer.length);
    int mark = BYTE_ORDER_MARK.length;
    at = Arrays.equals(buffer, 0, mark, BYTE_ORDER_MARK, 0, mark) ? mark : 0;
  }

  Entries(String text) {
    in = null;
    buffer = text.getBytes(UTF_8);
    end = buffer.length;
  }

  /** Moves to the next entry that has words, if there is one. */
  boolean next() throws IOException {
    // UTF-8 has neither of the bytes with which UTF-16 begins.
    if (line == 1 && at == 0 && peek() >= 0xfe) {
      throw new IOException("save the text as UTF-8, not UTF-16");
    }
    words.clear();
    while (words.isEmpty() && peek() >= 0) {
      entryLine = line;
      indented = peek() == ' ' || peek() == '\t';
      readEntry();
    }
    return !words.isEmpty();
  }

  List<String> words() {
    return words;
  }

  /** The line on which the entry starts. */
  int line() {
    return entryLine;
  }

  /** Whether the entry starts with a blank, and so has no owner of its own. */
  boolean indented() {
    return indented;
  }

  /** Whether a comment so far has begun with the {@link ZoneText#HIDDEN_MARK}. */
  boolean markedHidden() {
    return markedHidden;
  }

  /** The different bases that the comments so far have named. It stops at two. */
  List<Base> bases() {
    return bases.stream().map(base -> new Base(base.serial(), base.chain(), copy)).toList();
  }

  /** Has the listener told where each later comment has its base. */
  void onBase(Consumer<Span> listener) {
    baseListener = listener;
  }

  /** The same for what follows the {@link LoadedFiles#MARK}. */
  void onLoad(Consumer<Span> listener) {
    loadListener = listener;
  }

  private void readComment() throws IOException {
    while (peek() == ';' || peek() == ' ' || peek() == '\t') {
      at++;
    }
    if (peek() == 'i' || peek() == 'I') {
      long start = bufferStart + at;
      StringBuilder text = new StringBuilder();
      for (; text.length() < MAX_MARK_BYTES && (isPrintable(peek()) || peek() == '\t'); at++) {
        text.append((char) peek());
      }
      Matcher mark = MARK.matcher(text);
      if (mark.lookingAt()) {
        takeMark(mark, start);
      }
    }
    while (peek() >= 0 && peek() != '\n' && peek() != '\r') {
      at++;
    }
  }

  private void takeMark(Matcher mark, long start) throws IOException {
    if (mark.group(1) != null) {
      markedHidden = true;
      return;
    }
    if (mark.group(3) != null) {
      copy = HexFormat.fromHexDigits(mark.group(3));
      return;
    }
    if (mark.group(4) != null) {
      loadListener.accept(new Span(mark.group(4), start + mark.start(4), start + mark.end(4)));
      return;
    }
    try {
      Base base = Base.parse(mark.group(2));
      baseListener.accept(new Span(mark.group(2), start + mark.start(2), start + mark.end(2)));
      if (!bases.contains(base) && bases.size() < 2) {
        bases.add(base);
      }
    } catch (Refusal damaged) {
      throw new IOException(
          damaged.getMessage() + "; put the comment back as it was, or delete it", damaged);
    }
  }

  private void readEntry() throws IOException {
    int depth = 0;
    boolean quoted = false;
    for (int size = 0; size < MAX_ENTRY_BYTES; size++) {
      int next = read();
      if (next == '\n' || next < 0) {
        if (quoted) {
          throw new IOException("a quotation mark is not closed");
        }
        endWord();
        if (depth == 0) {
          return;
        }
        if (next < 0) {
          throw new IOException("a parenthesis is not closed");
        }
      } else if (next == '\\') {
        readEscape();
      } else if (next == '"' || quoted) {
        boolean mark = next == '"';
        if (mark && !quoted) {
          endWord();
        }
        append(next);
        if (mark && quoted) {
          endWord();
        }
        quoted ^= mark;
      } else if (next == ';') {
        readComment();
      } else if (next == ' ' || next == '\t' || next == '(' || next == ')') {
        endWord();
        depth += next == '(' ? 1 : next == ')' ? -1 : 0;
        if (depth < 0) {
          throw new IOException("a parenthesis is closed that was not opened");
        }
      } else {
        append(next);
        size += appendPlainRun();
      }
    }
    throw new IOException("the record is over 1 MiB long; is a parenthesis not closed?");
  }

  /** Takes at once the buffered bytes that can only go on with a word. Returns how many. */
  private int appendPlainRun() {
    int stop = at;
    while (stop < end && isPlain(buffer[stop])) {
      stop++;
    }
    int count = stop - at;
    if (wordLength + count > word.length) {
      word = Arrays.copyOf(word, 2 * (wordLength + count));
    }
    System.arraycopy(buffer, at, word, wordLength, count);
    wordLength += count;
    at = stop;
    return count;
  }

  /**
   * Whether a byte can only go on with a word. In ASCII, blanks, quotes and parentheses all come
   * before the asterisk.
   */
  private static boolean isPlain(byte next) {
    return next >= '*' && next <= '~' && next != ';' && next != '\\';
  }

  private void readEscape() throws IOException {
    int next = read();
    if (next == '\n' || next < 0) {
      throw new IOException("a backslash ends the line; use parentheses to continue a record");
    }
    if (isPrintable(next)) {
      append('\\');
    }
    append(next);
  }

  private void append(int next) throws IOException {
    if (wordLength + 4 > word.length) {
      word = Arrays.copyOf(word, word.length * 2);
    }
    if (isPrintable(next)) {
      word[wordLength++] = (byte) next;
    } else if (next == 0) {
      throw new IOException("there is a zero byte; save the text as UTF-8, not UTF-16");
    } else {
      word[wordLength++] = '\\';
      for (int unit = 100; unit > 0; unit /= 10) {
        word[wordLength++] = (byte) ('0' + next / unit % 10);
      }
    }
  }

  private void endWord() {
    if (wordLength > 0) {
      words.add(new String(word, 0, wordLength, StandardCharsets.ISO_8859_1));
      wordLength = 0;
    }
  }

  private static boolean isPrintable(int next) {
    return next >= ' ' && next <= '~';
  }

  /** Reads a byte, or any line ending as a line feed. */
  private int read() throws IOException {
    int next = peek();
    at += next < 0 ? 0 : 1;
    if (next == '\r' || next == '\n') {
      at += next == '\r' && peek() == '\n' ? 1 : 0;
      line++;
      return '\n';
    }
    return next;
  }

  private int peek() throws IOException {
    if (at == end && in != null) {
      bufferStart += end;
      at = 0;
      end = in.readNBytes(buffer, 0, buffer.length);
    }
    return at < end ? buffer[at] & 0xff : -1;
  }
}
