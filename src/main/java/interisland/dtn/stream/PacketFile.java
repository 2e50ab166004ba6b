package interisland.dtn.stream;

import static java.nio.charset.StandardCharsets.US_ASCII;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.MalformedException;
import interisland.base.health.Refusal;
import interisland.federation.trust.Keyring;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The file in which packets are carried from one island to another. After the two names come
 * numbered parts, each under a tag of the two islands' keys. Each holds packets, but the last holds
 * a note.
 */
public final class PacketFile {
  /** The packets of a part, which one command takes in. */
  public static final int PACKETS_A_PART = 128;

  private static final byte[] MAGIC = "interisland packets 1\n".getBytes(US_ASCII);
  private static final int MAX_PART_BYTES = 1 << 20;

  /** A frame of a kind that no link knows begins so. A part's tag therefore fits no other. */
  private static final int NO_FRAME = 0x2fff;

  /** One part's packets, or else the last part's note. */
  public record Part(List<byte[]> packets, byte @Nullable [] note) {}

  /** What a file is, as far as that shows without keys. */
  public record Label(String from, String to, long packets) {}

  private PacketFile() {}

  /** Reads a file through, and refuses one that is cut short. */
  public static Label check(InputStream file) throws IOException {
    Reader in = new Reader(file);
    long packets = 0;
    for (Part part = in.next(null); part.note == null; part = in.next(null)) {
      packets += part.packets.size();
    }
    return new Label(in.from, in.to, packets);
  }

  /** What a part's tag covers. The file's number and the part's keep parts in their places. */
  private static byte[] tagged(long file, long index, byte[] part) {
    return new ByteWriter().u16(NO_FRAME).u64(file).u64(index).raw(part).toBytes();
  }

  /** Writes one file. */
  public static final class Writer {
    private final DataOutputStream out;
    private final Keyring keys;
    private final String to;
    private final long number;
    private final ByteWriter part = new ByteWriter();
    private int packets;
    private long index;

    public Writer(OutputStream file, Keyring keys, String to, long number) throws IOException {
      out = new DataOutputStream(file);
      this.keys = keys;
      this.to = to;
      this.number = number;
      out.write(MAGIC);
      out.writeUTF(keys.self());
      out.writeUTF(to);
      out.writeLong(number);
    }

    public void add(byte[] packet) throws IOException {
      part.sized(packet);
      if (++packets == PACKETS_A_PART) {
        writePart(false);
      }
    }

    public void end(byte[] note) throws IOException {
      if (packets > 0) {
        writePart(false);
      }
      part.raw(note);
      writePart(true);
      out.flush();
    }

    private void writePart(boolean last) throws IOException {
      byte[] bytes = new ByteWriter().u8(last ? 1 : 0).raw(part.toBytes()).toBytes();
      byte[] covered = tagged(number, index++, bytes);
      out.writeInt(bytes.length);
      out.write(bytes);
      out.write(keys.mac(to, covered, 0, covered.length));
      part.clear();
      packets = 0;
    }
  }

  /** Reads one file. */
  public static final class Reader {
    public final String from;
    public final String to;
    private final DataInputStream in;
    private final long number;
    private long index;

    public Reader(InputStream file) throws IOException {
      in = new DataInputStream(file);
      if (!Arrays.equals(in.readNBytes(MAGIC.length), MAGIC)) {
        throw Refusal.invalid("the file is not one that `link export` wrote");
      }
      try {
        from = in.readUTF();
        to = in.readUTF();
        number = in.readLong();
      } catch (EOFException _) {
        throw cutShort();
      }
    }

    /** Without keys, the tag is not checked. */
    public Part next(@Nullable Keyring keys) throws IOException {
      int length;
      try {
        length = in.readInt();
      } catch (EOFException _) {
        throw cutShort();
      }
      if (length < 1 || length > MAX_PART_BYTES) {
        throw damaged();
      }
      byte[] bytes = in.readNBytes(length);
      byte[] tag = in.readNBytes(Keyring.MAC_BYTES);
      byte[] covered = tagged(number, index++, bytes);
      if (tag.length < Keyring.MAC_BYTES) {
        throw cutShort();
      } else if (keys != null && !keys.checkMac(from, covered, 0, covered.length, tag)) {
        throw damaged();
      } else if (bytes[0] != 0) {
        if (in.read() >= 0) {
          throw Refusal.invalid("more follows the file's end; import one file at a time");
        }
        return new Part(List.of(), Arrays.copyOfRange(bytes, 1, length));
      }
      List<byte[]> packets = new ArrayList<>();
      try {
        for (var rest = new ByteReader(Arrays.copyOfRange(bytes, 1, length));
            rest.remaining() > 0; ) {
          packets.add(rest.sized());
        }
      } catch (MalformedException _) {
        throw damaged();
      }
      return new Part(packets, null);
    }

    private static Refusal cutShort() {
      return Refusal.invalid("the file is cut short; copy it again");
    }

    private Refusal damaged() {
      return Refusal.invalid(
          "the file is damaged, or was not made with a key of " + from + " that is known here");
    }
  }
}
