package interisland.zone;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.MalformedException;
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
 * The zones in a checkpoint, as {@link ZoneFrames}: one for the claims and confirmations, then for
 * each zone one that describes it and one for each shard's block, which loading only copies. A
 * large zone has {@link LargeZoneFiles}, and the small zones share an {@link OwnFile} if they are
 * many.
 */
record SavedZones(Origins origins, List<Loaded> zones) {

  private static final int USUAL_DESCRIPTION_BYTES = 256;
  static final int OWN_FILE_NAMES = 100_000;
  static final int OWN_FILE_ZONES = 1000;

  record Loaded(Description description, Contents contents, @Nullable OwnFile savedAs) {}

  static void write(TableZones zones, Path file, @Nullable Path previous) {
    try (FileChannel channel = FileChannel.open(file, CREATE, TRUNCATE_EXISTING, WRITE);
        ZoneFrames.Writer out = new ZoneFrames.Writer(channel, ZoneFrames.VERSION, _ -> {})) {
      List<TableZone> all = zones.zones();
      ByteWriter top = Origins.of(zones).write(new ByteWriter());
      List<TableZone> small = all.stream().filter(zone -> !isLarge(zone)).toList();
      if (small.size() >= OWN_FILE_ZONES) {
        all = all.stream().filter(SavedZones::isLarge).toList();
        saveTogether(small, file, previous).describe(top.varint(all.size()));
      } else {
        top.varint(all.size());
      }
      out.write(top.toBytes());
      for (TableZone zone : all) {
        if (isLarge(zone)) {
          ByteWriter description = describe(zone);
          LargeZoneFiles.save(zone.table(), description, file, previous);
          out.write(description.toBytes());
        } else {
          writeSmall(zone, out);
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
    NameTable table = zone.table();
    List<Shard> shards = table.layout().shards();
    out.write(describe(zone).varint(shards.size()).toBytes());
    writeShards(table, shards, out);
  }

  static void writeShards(NameTable table, List<Shard> shards, ZoneFrames.Writer out)
      throws IOException {
    for (Shard shard : shards) {
      out.write(table.block(shard, out.scratch(shard.capacity())));
    }
  }

  static SavedZones read(Path file) {
    try (InputStream stream = Files.newInputStream(file)) {
      ZoneFrames.Reader frames = new ZoneFrames.Reader(stream, file);
      ByteReader top = frames.next();
      Origins origins = Origins.read(top);
      List<Loaded> zones = readZones(frames, top.varint(), null);
      if (top.remaining() > 0) {
        OwnFile own = OwnFile.described(top);
        zones.addAll(own.read(file, apart -> readZones(apart, own.parts(), own)));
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
      ZoneFrames.Reader frames, long count, @Nullable OwnFile shared) throws IOException {
    List<Loaded> zones = new ArrayList<>();
    while (zones.size() < count) {
      ByteReader in = frames.next();
      Description zone = Description.read(in);
      long shards = in.varint();
      TableWriter writer =
          in.remaining() == 0
              ? new TableWriter(zone.apex(), readShards(frames, shards), ShardImage.Room.BUSY)
              : LargeZoneFiles.load(
                  zone,
                  new OwnFile(in.text(), shards),
                  in.remaining() == 0 ? null : OwnFile.described(in),
                  frames.file);
      zones.add(new Loaded(zone, new Contents(writer, zone.summary()), shared));
    }
    return zones;
  }

  static List<Shard> readShards(ZoneFrames.Reader frames, long count) throws IOException {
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
