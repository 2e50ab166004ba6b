package interisland.zone.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import interisland.base.health.Refusal;
import interisland.dns.Rr;
import java.io.IOException;
import org.xbill.DNS.Name;

/** Reads single records. Any thread may call. */
public final class RecordText {
  private static final int MAX_QUOTED_CHARS = 200;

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
      if (entries.next()) {
        throw new IOException("it is more than one record");
      }
      return record;
    } catch (IOException e) {
      String quoted = text.substring(0, Math.min(text.length(), MAX_QUOTED_CHARS));
      throw new Refusal(Refusal.Reason.INVALID, "bad record '" + quoted + "': " + e.getMessage());
    }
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
