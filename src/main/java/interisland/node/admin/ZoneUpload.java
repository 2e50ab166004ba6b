package interisland.node.admin;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.MalformedException;
import interisland.base.health.Refusal;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.origin.zones.IncomingZone;
import interisland.serve.http.Call;
import interisland.zone.Zone;
import interisland.zone.file.ZoneFiles;
import interisland.zone.file.ZoneText;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * A zone in a request's body: zone-file text, or with {@code format=records} its parsed records.
 */
public final class ZoneUpload {
  /** Has the base with its copy's number, which 0.5 would refuse in a parameter. */
  public static final String BASE_HEADER = "Interisland-Base";

  static final int MAX_TEXT_BYTES = 256 << 20;
  static final int MAX_PART_BYTES = 2 << 20;

  /** About 10 GB of records. */
  static final int MAX_PARTS = 10_000;

  private static final int USUAL_PART_BYTES = MAX_PART_BYTES / 2;

  /** Gives a zone's records. If it throws, the body has no end, and a node refuses it. */
  public interface Source {
    void forEach(Consumer<Rr> records);

    static Source of(Zone zone) {
      return records -> {
        records.accept(requireNonNull(zone.soa()));
        zone.recordsInAnyOrder().forEach(batch -> batch.toList().forEach(records));
      };
    }
  }

  private ZoneUpload() {}

  /** Writes parts of whole records, each after its length, and then a zero. */
  public static void write(Source records, OutputStream body) throws IOException {
    DataOutputStream out = new DataOutputStream(body);
    ByteWriter part = new ByteWriter();
    try {
      records.forEach(
          record -> {
            if (part.size() > USUAL_PART_BYTES) {
              flush(part, out);
            }
            record.write(part);
          });
      flush(part, out);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    out.writeInt(0);
  }

  private static void flush(ByteWriter part, DataOutputStream out) {
    try {
      out.writeInt(part.size());
      out.write(part.array(), 0, part.size());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    part.clear();
  }

  static ZoneText read(Call call, Name apex, Executor background) throws IOException {
    String format = call.parameter("format").orElse("text");
    if (!format.equals("text") && !format.equals("records")) {
      throw new Refusal(Refusal.Reason.INVALID, "'format' must be text or records");
    }
    if (format.equals("records")) {
      call.hold(2L * MAX_PART_BYTES);
      return new ZoneText(
          readRecords(new DataInputStream(call.body()), new IncomingZone(apex, background), call),
          false,
          null);
    }
    ZoneText text = ZoneFiles.parseText(call.bytes(MAX_TEXT_BYTES), "body", call::hold);
    Zone zone = text.zone();
    if (!zone.apex().equals(apex)) {
      throw new Refusal(
          Refusal.Reason.INVALID, "the body holds the zone " + zone.apex() + ", not " + apex);
    }
    return text;
  }

  private static Zone readRecords(DataInputStream in, IncomingZone builder, Call call)
      throws IOException {
    try {
      for (int length = in.readInt(), count = 0; length != 0; length = in.readInt()) {
        if (length < 0 || length > MAX_PART_BYTES || ++count > MAX_PARTS) {
          throw new MalformedException("a part is too long, or one too many");
        }
        // The table is off the heap, but several of them would fill the machine all the same.
        call.hold(length);
        byte[] part = new byte[length];
        in.readFully(part);
        for (ByteReader records = new ByteReader(part); records.remaining() > 0; ) {
          builder.add(Rr.read(records).canonical());
        }
      }
      // Only at the body's end does the call learn whether its client still waits.
      if (in.read() >= 0) {
        throw new MalformedException("bytes follow its end");
      }
    } catch (MalformedException | EOFException e) {
      throw new Refusal(Refusal.Reason.INVALID, "the body is not a whole zone: " + e);
    }
    return builder.finish();
  }
}
