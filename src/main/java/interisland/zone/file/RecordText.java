package interisland.zone.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import interisland.base.health.Refusal;
import interisland.dns.Rdata;
import interisland.dns.Rr;
import java.io.IOException;
import java.util.List;
import java.util.regex.Pattern;
import org.xbill.DNS.Name;

/** Reads single records. Any thread may call. */
public final class RecordText {
  private static final int MAX_QUOTED_CHARS = 200;
  private static final Pattern ESCAPE = Pattern.compile("\\\\(?:([0-9]{3})|.)");

  private RecordText() {}

  /** Reads {@code name ttl IN TYPE data}. The class and the names' final dots are optional. */
  public static Rr parse(String text) {
    try {
      if (!UTF_8.newEncoder().canEncode(text)) {
        throw new IOException("it has half of a surrogate pair, which is no character");
      }
      Entries entries = new Entries(text);
      if (!entries.next()) {
        throw new IOException("it is empty");
      }
      Name root = Name.root;
      Fields fields = Fields.of(entries.words(), 1);
      if (fields.ttl() == Fields.NO_TTL) {
        throw new IOException("it has no TTL; write 'name ttl IN TYPE data'");
      }
      Rr record =
          fields.toRecord(Fields.name(entries.words().getFirst(), root), fields.ttl(), root);
      requireAsciiNames(text, entries.words(), record);
      if (entries.next()) {
        throw new IOException("it is more than one record");
      }
      return record;
    } catch (IOException e) {
      String quoted = text.substring(0, Math.min(text.length(), MAX_QUOTED_CHARS));
      throw new Refusal(Refusal.Reason.INVALID, "bad record '" + quoted + "': " + e.getMessage());
    }
  }

  /** As in a name by itself, text outside ASCII may mean an IDNA name or the bytes of UTF-8. */
  private static void requireAsciiNames(String text, List<String> words, Rr record)
      throws IOException {
    if (text.chars().allMatch(each -> each < 0x80)) {
      return;
    }
    // The words have such text as escapes, so those that had it differ from these.
    Entries masked = new Entries(text.replaceAll("\\P{ASCII}", "?"));
    var _ = masked.next();
    if (!masked.words().getFirst().equals(words.getFirst())
        || (!masked.words().equals(words) && hasNameOutsideAscii(record))) {
      throw new IOException(
          "a name is not ASCII; write an international name in its xn-- form, and any other byte as \\DDD");
    }
  }

  /** Data is shown with its strings in quotes, and its names bare. */
  private static boolean hasNameOutsideAscii(Rr record) throws IOException {
    Entries shown = new Entries(Rdata.text(record.type(), record.data()));
    return shown.next()
        && shown.words().stream()
            .filter(word -> !word.startsWith("\""))
            .flatMap(word -> ESCAPE.matcher(word).results())
            .anyMatch(
                escape -> escape.group(1) != null && Integer.parseInt(escape.group(1)) >= 0x80);
  }

  /** Reads a type's name in any case, or {@code TYPE} and a number. */
  public static int type(String text) {
    try {
      return Fields.type(text);
    } catch (IOException e) {
      throw new Refusal(Refusal.Reason.INVALID, String.valueOf(e.getMessage()));
    }
  }
}
