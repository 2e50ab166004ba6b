package interisland.zone;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.MalformedException;
import interisland.base.store.Folders;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The zones in a checkpoint, as {@link ZoneFrames}: one for the claims and confirmations, then for
 * each zone one that describes it and one for each shard's block, which loading only copies. A
 * large zone has {@link ZoneRanges}, and the small zones share an {@link OwnFile} if they are many.
 */
record SavedZones(Origins origins, List<Loaded> zones) {

  private static final int USUAL_DESCRIPTION_BYTES = 256;
  static final int OWN_FILE_ZONES = 1000;

  record Loaded(Description description, Contents contents, @Nullable OwnFile savedAs) {}

  private record Large(ByteWriter description, HeldShards table) {}

  /** What is to be written. It keeps no snapshot of a large zone. */
  private record Unsaved(ByteWriter top, List<TableZone> small, List<Large> large) {
    static Unsaved take(Supplier<TableZones> source, long largeNames) {
      TableZones zones = source.get();
      List<TableZone> small = new ArrayList<>();
      List<Large> large = new ArrayList<>();
      for (TableZone zone : zones.zones()) {
        if (zone.size() >= largeNames) {
          large.add(new Large(describe(zone), new HeldShards(zone.table())));
        } else {
          small.add(zone);
        }
      }
      return new Unsaved(Origins.of(zones).write(new ByteWriter()), small, large);
    }
  }

  /** The source is asked once, and should then let go of its snapshot. */
  static void write(
      Supplier<TableZones> source, long largeNames, Path file, @Nullable Path previous) {
    Unsaved zones = Unsaved.take(source, largeNames);
    try (FileChannel channel = FileChannel.open(file, CREATE, TRUNCATE_EXISTING, WRITE);
        ZoneFrames.Writer out = new ZoneFrames.Writer(channel, ZoneFrames.VERSION, _ -> {})) {
      boolean apart = zones.small().size() >= OWN_FILE_ZONES;
      List<TableZone> inside = apart ? List.of() : zones.small();
      ByteWriter top = zones.top().varint(inside.size() + zones.large().size());
      if (apart) {
        saveTogether(zones.small(), file, previous).describe(top);
      }
      out.write(top.toBytes());
      for (Large zone : zones.large()) {
        ZoneRanges ranges =
            RangeSaver.save(zone.table(), zone.description().toBytes(), file, previous);
        out.write(ranges.write(zone.description().varint(0)).toBytes());
      }
      for (TableZone zone : inside) {
        writeSmall(zone, out);
      }
      out.sync();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      zones.large().forEach(zone -> zone.table().close());
    }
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
            ZoneFileKind.WHOLE,
            main,
            small.size(),
            new byte[0],
            out -> {
              for (TableZone zone : small) {
                writeSmall(zone, out);
              }
            });
    small.forEach(zone -> zone.savedAs = own);
    return own;
  }

  private static void writeSmall(TableZone zone, ZoneFrames.Writer out) throws IOException {
    try (HeldShards table = new HeldShards(zone.table())) {
      out.write(describe(zone).varint(table.shards.size()).toBytes());
      table.files.forget();
      var _ = table.writeAndRelease(table.shards, out);
    }
  }

  /** The size of the large zones' bases beside a main file. */
  static long bytes(Path file) {
    long bytes = 0;
    try {
      for (Path each : Folders.list(file.resolveSibling("."))) {
        boolean base = ZoneFileKind.of(each.getFileName().toString()) == ZoneFileKind.RANGE;
        bytes += base ? Files.size(each) : 0;
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes;
  }

  static SavedZones read(Path file, Executor loaders) {
    try (InputStream stream = Files.newInputStream(file)) {
      ZoneFrames.Reader frames = new ZoneFrames.Reader(stream, file);
      ByteReader top = frames.next();
      Origins origins = Origins.read(top);
      List<Loaded> zones = readZones(frames, top.varint(), null, loaders);
      if (top.remaining() > 0) {
        OwnFile own = OwnFile.described(top);
        zones.addAll(own.read(file, apart -> readZones(apart, own.parts(), own, loaders)));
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

  private static List<Loaded> readZones(
      ZoneFrames.Reader frames, long count, @Nullable OwnFile shared, Executor loaders)
      throws IOException {
    List<Loaded> zones = new ArrayList<>();
    while (zones.size() < count) {
      ByteReader in = frames.next();
      Description zone = Description.read(in);
      TableWriter writer = readTable(zone, in, frames, loaders);
      zones.add(new Loaded(zone, new Contents(writer, zone.summary()), shared));
    }
    return zones;
  }

  /** A table has at least one shard, so a count of none stands before its ranges. */
  private static TableWriter readTable(
      Description zone, ByteReader in, ZoneFrames.Reader frames, Executor loaders)
      throws IOException {
    long shards = in.varint();
    if (shards == 0) {
      return RangeLoader.load(zone.apex(), ZoneRanges.read(in), frames.file, loaders);
    }
    return in.remaining() == 0
        ? new TableWriter(
            zone.apex(), readShards(frames, shards, OffHeap.Stretch.NONE), ShardImage.Room.BUSY)
        : BaseAndDelta.load(
            zone,
            new OwnFile(in.text(), shards),
            in.remaining() == 0 ? null : OwnFile.described(in),
            frames.file);
  }

  static List<Shard> readShards(ZoneFrames.Reader frames, long count, OffHeap.Stretch memory)
      throws IOException {
    List<Shard> shards = new ArrayList<>();
    try {
      for (long left = count; left > 0; left--) {
        int length = frames.fill();
        shards.add(
            new Shard(frames.buffer, length, false, memory.take(Shard.capacityIn(frames.buffer))));
      }
    } catch (IOException | MalformedException e) {
      shards.forEach(Shard::discard);
      throw e;
    }
    return shards;
  }
}
