package interisland.zone;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import interisland.codec.ByteReader;
import interisland.codec.ByteWriter;
import interisland.codec.MalformedException;
import interisland.codec.Sha256;
import interisland.dns.Name;
import interisland.dns.Rr;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The zones' file in a checkpoint. After a magic number and a version come frames, each a length, a
 * CRC-32C of the frame's number and bytes, and the bytes: one for the claims and confirmations,
 * then for each zone one that describes it and one for each shard's block, which loading only
 * copies. A large zone's shards are in a file of their own, named after its contents, which later
 * checkpoints link to for as long as the zone does not change.
 */
record SavedZones(List<Claim> claims, Map<String, Long> confirmations, List<Loaded> zones) {
  private static final int MAGIC = 0x49495a4e; // "IIZN"
  private static final int VERSION = 1;
  private static final int BUFFER_BYTES = 64 << 10;

  private static final String OWN_FILE = "zone-";
  static final int OWN_FILE_NAMES = 100_000;

  /** The file of a large zone's shards. */
  record OwnFile(String name, long shards) {}

  record Loaded(
      Name apex,
      Contents contents,
      ZoneInfo info,
      Head head,
      @Nullable Rr soa,
      @Nullable OwnFile savedAs) {}

  static void write(TableZones zones, Path file, @Nullable Path previous) {
    try (FileChannel channel = FileChannel.open(file, CREATE, TRUNCATE_EXISTING, WRITE);
        FrameWriter out = new FrameWriter(channel)) {
      List<TableZone> all = zones.zones();
      ByteWriter top = new ByteWriter().varint(zones.claims().size());
      for (Claim claim : zones.claims()) {
        top.sized(claim.suffix().wire()).text(claim.island()).u8(claim.listed() ? 1 : 0);
      }
      top.varint(zones.confirmations().size());
      new TreeMap<>(zones.confirmations()).forEach((origin, time) -> top.text(origin).u64(time));
      out.write(top.varint(all.size()).toBytes());
      for (TableZone zone : all) {
        if (zone.size() >= OWN_FILE_NAMES) {
          OwnFile own = saveApart(zone, file, previous);
          out.write(describe(zone).varint(own.shards()).text(own.name()).toBytes());
        } else {
          Table table = zone.table();
          out.write(describe(zone).varint(table.layout().shards().size()).toBytes());
          writeShards(table, out);
        }
      }
      out.sync();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the zone's file, which is beside the main one. */
  private static OwnFile saveApart(TableZone zone, Path main, @Nullable Path previous)
      throws IOException {
    OwnFile known = zone.savedAs;
    if (known != null && previous != null) {
      try {
        Files.createLink(main.resolveSibling(known.name()), previous.resolve(known.name()));
        return known;
      } catch (NoSuchFileException _) {
        // That checkpoint is gone, or holds another version.
      }
    }
    Table table = zone.table();
    Path draft = main.resolveSibling(OWN_FILE + "draft");
    MessageDigest identity = Sha256.newDigest();
    identity.update(describe(zone).toBytes());
    try (FileChannel channel = FileChannel.open(draft, CREATE_NEW, WRITE);
        FrameWriter out = new FrameWriter(channel)) {
      identity.update(writeShards(table, out));
      out.sync();
    }
    String name = OWN_FILE + HexFormat.of().formatHex(identity.digest());
    Files.move(draft, main.resolveSibling(name), StandardCopyOption.REPLACE_EXISTING);
    OwnFile own = new OwnFile(name, table.layout().shards().size());
    zone.savedAs = own;
    return own;
  }

  /** Returns the frames' checksums. */
  private static byte[] writeShards(Table table, FrameWriter out) throws IOException {
    ByteWriter checksums = new ByteWriter();
    for (Shard shard : table.layout().shards()) {
      checksums.u32(out.write(table.block(shard, out.scratch(shard.capacity()))));
    }
    return checksums.toBytes();
  }

  static SavedZones read(Path file) {
    try (InputStream stream = Files.newInputStream(file)) {
      FrameReader frames = new FrameReader(stream, file);
      ByteReader top = frames.next();
      List<Claim> claims = new ArrayList<>();
      for (long left = top.varint(); left > 0; left--) {
        claims.add(new Claim(Name.fromWire(top.sized()), top.text(), top.u8() == 1));
      }
      Map<String, Long> confirmations = new HashMap<>();
      for (long left = top.varint(); left > 0; left--) {
        confirmations.put(top.text(), top.u64());
      }
      List<Loaded> zones = new ArrayList<>();
      for (long left = top.varint(); left > 0; left--) {
        zones.add(readZone(frames));
      }
      if (frames.stream.read() >= 0) {
        throw new MalformedException(file + " goes on after its last zone");
      }
      return new SavedZones(claims, confirmations, zones);
    } catch (EOFException e) {
      throw new MalformedException(file + " ends early", e);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static ByteWriter describe(TableZone zone) {
    ZoneInfo info = zone.info();
    Head head = zone.head();
    Contents.Summary summary = zone.summary();
    ByteWriter out = new ByteWriter().sized(zone.apex().wire());
    out.text(info.origin()).u64(info.staleAfterMs()).u64(info.confirmedAt());
    out.u8((info.behind() ? 1 : 0) | (info.barred() ? 2 : 0));
    out.u64(head.epoch()).u64(head.sequence()).sized(head.chain()).sized(head.digest());
    out.u8(summary.whole() ? 1 : 0).u64(summary.size());
    out.u64(summary.cutLengths()).u64(summary.wildcardLengths());
    Rr soa = zone.soa();
    out.u8(soa == null ? 0 : 1);
    if (soa != null) {
      soa.write(out);
    }
    return out;
  }

  private static Loaded readZone(FrameReader frames) throws IOException {
    ByteReader in = frames.next();
    Name apex = Name.fromWire(in.sized());
    ZoneInfo shown = new ZoneInfo(in.text().intern(), in.u64(), in.u64(), false);
    int flags = in.u8();
    ZoneInfo info = shown.withWithheld((flags & 1) != 0).withBarred((flags & 2) != 0);
    Head head = new Head(in.u64(), in.u64(), in.sized(), in.sized());
    Contents.Summary summary = new Contents.Summary(in.u8() == 1, in.u64(), in.u64(), in.u64());
    Rr soa = in.u8() == 1 ? Rr.read(in) : null;
    long count = in.varint();
    String savedAs = in.remaining() > 0 ? in.text() : null;
    List<Shard> shards =
        savedAs == null ? readShards(frames, count) : readApart(frames.file, savedAs, count);
    TableWriter writer = new TableWriter(apex, shards, ShardImage.Room.BUSY);
    return new Loaded(
        apex,
        new Contents(writer, summary),
        info,
        head,
        soa,
        savedAs == null ? null : new OwnFile(savedAs, count));
  }

  private static List<Shard> readApart(Path main, String name, long count) throws IOException {
    if (!name.matches(OWN_FILE + "[0-9a-f]+") || !Files.exists(main.resolveSibling(name))) {
      throw new MalformedException(main + " needs a file that is not beside it: " + name);
    }
    Path file = main.resolveSibling(name);
    try (InputStream stream = Files.newInputStream(file)) {
      return readShards(new FrameReader(stream, file), count);
    } catch (EOFException e) {
      throw new MalformedException(file + " ends early", e);
    }
  }

  private static List<Shard> readShards(FrameReader frames, long count) throws IOException {
    List<Shard> shards = new ArrayList<>();
    try {
      for (long left = count; left > 0; left--) {
        int length = frames.fill();
        shards.add(new Shard(frames.buffer, length, OffHeap.Place.ANYWHERE));
      }
    } catch (IOException | MalformedException e) {
      shards.forEach(Shard::retain);
      shards.forEach(Shard::release);
      throw e;
    }
    return shards;
  }

  private static int checksum(int frame, ByteBuffer bytes) {
    CRC32C crc = new CRC32C();
    crc.update(new ByteWriter().u32(frame).toBytes());
    crc.update(bytes.duplicate());
    return (int) crc.getValue();
  }

  private static final class FrameWriter implements AutoCloseable {
    private final FileChannel channel;
    private final Arena arena = Arena.ofConfined();
    private final ByteBuffer buffer = arena.allocate(BUFFER_BYTES).asByteBuffer();
    private MemorySegment scratch = MemorySegment.NULL;
    private int frame;

    FrameWriter(FileChannel channel) {
      this.channel = channel;
      buffer.putInt(MAGIC).putInt(VERSION);
    }

    MemorySegment scratch(int bytes) {
      if (scratch.byteSize() < bytes) {
        scratch = arena.allocate(2L * bytes);
      }
      return scratch;
    }

    void write(byte[] bytes) throws IOException {
      var _ = write(ByteBuffer.wrap(bytes));
    }

    /** Returns the frame's checksum. */
    int write(ByteBuffer bytes) throws IOException {
      int checksum = checksum(frame++, bytes);
      if (buffer.remaining() < 2 * Integer.BYTES) {
        flush();
      }
      buffer.putInt(bytes.remaining()).putInt(checksum);
      if (bytes.remaining() <= buffer.remaining()) {
        buffer.put(bytes);
      } else {
        flush();
        writeFully(bytes);
      }
      return checksum;
    }

    void sync() throws IOException {
      flush();
      channel.force(true);
    }

    @Override
    public void close() {
      arena.close();
    }

    private void flush() throws IOException {
      writeFully(buffer.flip());
      buffer.clear();
    }

    private void writeFully(ByteBuffer bytes) throws IOException {
      while (bytes.hasRemaining()) {
        channel.write(bytes);
      }
    }
  }

  private static final class FrameReader {
    final DataInputStream stream;
    byte[] buffer = {};
    private final Path file;
    private final long fileBytes;
    private int frame;

    FrameReader(InputStream in, Path file) throws IOException {
      this.stream = new DataInputStream(new BufferedInputStream(in));
      this.file = file;
      this.fileBytes = Files.size(file);
      if (stream.readInt() != MAGIC || stream.readInt() != VERSION) {
        throw new MalformedException(file + " is not a zones file of version " + VERSION);
      }
    }

    ByteReader next() throws IOException {
      int length = fill();
      return new ByteReader(Arrays.copyOf(buffer, length));
    }

    /** Reads a frame into the buffer, and returns its length. */
    int fill() throws IOException {
      int length = stream.readInt();
      int expected = stream.readInt();
      if (length >= 0 && length <= fileBytes) {
        buffer = length > buffer.length ? new byte[length] : buffer;
        stream.readFully(buffer, 0, length);
        if (checksum(frame, ByteBuffer.wrap(buffer, 0, length)) == expected) {
          frame++;
          return length;
        }
      }
      throw new MalformedException(file + " is damaged at frame " + frame);
    }
  }
}
