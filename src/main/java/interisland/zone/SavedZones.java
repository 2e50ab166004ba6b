package interisland.zone;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import interisland.codec.ByteReader;
import interisland.codec.ByteWriter;
import interisland.codec.MalformedException;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The zones in a checkpoint, as {@link Frames}: one for the claims and confirmations, then for each
 * zone one that describes it and one for each shard's block, which loading only copies. A large
 * zone's shards are in an {@link OwnFile}, and so are the small zones together if they are many.
 */
record SavedZones(Origins origins, List<Loaded> zones) {

  private static final int USUAL_DESCRIPTION_BYTES = 256;
  static final int OWN_FILE_NAMES = 100_000;
  static final int OWN_FILE_ZONES = 1000;

  record Loaded(Description description, Contents contents, @Nullable OwnFile savedAs) {}

  static void write(TableZones zones, Path file, @Nullable Path previous) {
    try (FileChannel channel = FileChannel.open(file, CREATE, TRUNCATE_EXISTING, WRITE);
        Frames.Writer out = new Frames.Writer(channel)) {
      List<TableZone> all = zones.zones();
      ByteWriter top = Origins.of(zones).write(new ByteWriter());
      List<TableZone> small = all.stream().filter(zone -> !isLarge(zone)).toList();
      if (small.size() >= OWN_FILE_ZONES) {
        all = all.stream().filter(SavedZones::isLarge).toList();
        OwnFile own = saveTogether(small, file, previous);
        top.varint(all.size()).varint(own.parts()).text(own.name());
      } else {
        top.varint(all.size());
      }
      out.write(top.toBytes());
      for (TableZone zone : all) {
        if (isLarge(zone)) {
          OwnFile own = saveLarge(zone, file, previous);
          out.write(describe(zone).varint(own.parts()).text(own.name()).toBytes());
        } else {
          var _ = writeSmall(zone, out);
        }
      }
      out.sync();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static boolean isLarge(TableZone zone) {
    return zone.size() >= OWN_FILE_NAMES;
  }

  private static OwnFile saveLarge(TableZone zone, Path main, @Nullable Path previous)
      throws IOException {
    OwnFile known = zone.savedAs;
    if (known != null && known.link(main, previous)) {
      return known;
    }
    Table table = zone.table();
    OwnFile own =
        OwnFile.write(
            main,
            table.layout().shards().size(),
            (out, identity) -> {
              identity.update(describe(zone).toBytes());
              identity.update(writeShards(table, out));
            });
    zone.savedAs = own;
    return own;
  }

  private static OwnFile saveTogether(List<TableZone> small, Path main, @Nullable Path previous)
      throws IOException {
    OwnFile known = small.getFirst().savedAs;
    if (known != null
        && known.parts() == small.size()
        && small.stream().allMatch(zone -> known.equals(zone.savedAs))
        && known.link(main, previous)) {
      return known;
    }
    OwnFile own =
        OwnFile.write(
            main,
            small.size(),
            (out, identity) -> {
              for (TableZone zone : small) {
                identity.update(writeSmall(zone, out));
              }
            });
    small.forEach(zone -> zone.savedAs = own);
    return own;
  }

  /** Returns the zone's description, and its shards' checksums. */
  private static byte[] writeSmall(TableZone zone, Frames.Writer out) throws IOException {
    Table table = zone.table();
    ByteWriter description = describe(zone).varint(table.layout().shards().size());
    out.write(description.toBytes());
    return description.raw(writeShards(table, out)).toBytes();
  }

  /** Returns the frames' checksums. */
  private static byte[] writeShards(Table table, Frames.Writer out) throws IOException {
    ByteWriter checksums = new ByteWriter();
    for (Shard shard : table.layout().shards()) {
      checksums.u32(out.write(table.block(shard, out.scratch(shard.capacity()))));
    }
    return checksums.toBytes();
  }

  static SavedZones read(Path file) {
    try (InputStream stream = Files.newInputStream(file)) {
      Frames.Reader frames = new Frames.Reader(stream, file);
      ByteReader top = frames.next();
      Origins origins = Origins.read(top);
      List<Loaded> zones = new ArrayList<>();
      for (long left = top.varint(); left > 0; left--) {
        zones.add(readZone(frames, null));
      }
      if (top.remaining() > 0) {
        long count = top.varint();
        OwnFile own = new OwnFile(top.text(), count);
        own.read(
            file,
            apart -> {
              for (long left = count; left > 0; left--) {
                zones.add(readZone(apart, own));
              }
            });
      }
      if (frames.stream.read() >= 0) {
        throw new MalformedException(file + " goes on after its last zone");
      }
      return new SavedZones(origins, zones);
    } catch (EOFException e) {
      throw new MalformedException(file + " ends early", e);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static ByteWriter describe(TableZone zone) {
    return Description.of(zone).write(new ByteWriter(USUAL_DESCRIPTION_BYTES));
  }

  private static Loaded readZone(Frames.Reader frames, @Nullable OwnFile shared)
      throws IOException {
    ByteReader in = frames.next();
    Description zone = Description.read(in);
    long count = in.varint();
    OwnFile own = in.remaining() > 0 ? new OwnFile(in.text(), count) : null;
    List<Shard> shards = new ArrayList<>();
    if (own == null) {
      shards.addAll(readShards(frames, count));
    } else {
      own.read(frames.file, apart -> shards.addAll(readShards(apart, count)));
    }
    TableWriter writer = new TableWriter(zone.apex(), shards, ShardImage.Room.BUSY);
    return new Loaded(zone, new Contents(writer, zone.summary()), own == null ? shared : own);
  }

  private static List<Shard> readShards(Frames.Reader frames, long count) throws IOException {
    List<Shard> shards = new ArrayList<>();
    try {
      for (long left = count; left > 0; left--) {
        int length = frames.fill();
        shards.add(new Shard(frames.buffer, length, false, OffHeap.Place.ANYWHERE));
      }
    } catch (IOException | MalformedException e) {
      shards.forEach(Shard::discard);
      throw e;
    }
    return shards;
  }
}
