package interisland.admin;

import interisland.codec.MalformedException;
import interisland.delta.CopyCodec;
import interisland.dns.Name;
import interisland.health.Refusal;
import interisland.http.Call;
import interisland.zone.Zone;
import interisland.zone.ZoneBuilder;
import interisland.zonefile.ZoneFiles;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Iterator;

/**
 * A zone in a request's body: zone-file text, or with {@code format=copy} the parts of a full copy.
 */
public final class ZoneUpload {
  static final int MAX_TEXT_BYTES = 256 << 20;
  static final int MAX_PART_BYTES = 2 << 20;

  /** About 8 GB of records. */
  static final int MAX_PARTS = 10_000;

  private ZoneUpload() {}

  /** Writes each part after its length, and then a zero. */
  public static void write(Zone zone, OutputStream body) throws IOException {
    var out = new java.io.DataOutputStream(body);
    for (Iterator<byte[]> parts = CopyCodec.encode(zone); parts.hasNext(); ) {
      byte[] part = parts.next();
      out.writeInt(part.length);
      out.write(part);
    }
    out.writeInt(0);
  }

  static Zone read(Call call, Name apex) throws IOException {
    if (call.parameter("format").filter("copy"::equals).isPresent()) {
      return readCopy(new java.io.DataInputStream(call.body()), apex);
    }
    byte[] text = call.body().readNBytes(MAX_TEXT_BYTES + 1);
    if (text.length > MAX_TEXT_BYTES) {
      throw new Refusal(
          Refusal.Reason.TOO_LARGE,
          "zone text is limited to "
              + MAX_TEXT_BYTES
              + " bytes; `interisland zone` takes larger files");
    }
    Zone zone = ZoneFiles.parse(new String(text, java.nio.charset.StandardCharsets.UTF_8), "body");
    if (!zone.apex().equals(apex)) {
      throw new Refusal(
          Refusal.Reason.INVALID, "the body holds the zone " + zone.apex() + ", not " + apex);
    }
    return zone;
  }

  private static Zone readCopy(java.io.DataInputStream in, Name apex) throws IOException {
    ZoneBuilder builder = new ZoneBuilder(apex);
    try {
      for (int length = in.readInt(), count = 0; length != 0; length = in.readInt()) {
        if (length < 0 || length > MAX_PART_BYTES || ++count > MAX_PARTS) {
          throw new MalformedException("a part is too long, or one too many");
        }
        byte[] part = new byte[length];
        in.readFully(part);
        CopyCodec.decode(part, builder::add);
      }
    } catch (MalformedException | java.io.EOFException e) {
      throw new Refusal(Refusal.Reason.INVALID, "the body is not a whole copy of a zone: " + e);
    }
    return builder.finish();
  }
}
