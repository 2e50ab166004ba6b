package interisland.zone;

import interisland.dns.Name;
import interisland.zone.ZoneRanges.Piece;
import interisland.zone.ZoneRanges.Range;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.ObjIntConsumer;

/** Reads a large zone's {@link ZoneRanges}, several at a time. */
final class RangeLoader {
  private RangeLoader() {}

  static TableWriter load(Name apex, ZoneRanges saved, Path main, Executor loaders) {
    Executor threads = saved.heavy() ? Runnable::run : loaders;
    List<ShardMap> parts =
        SharedTasks.map(saved.ranges(), range -> load(apex, range, main), threads);
    TableWriter table =
        new TableWriter(
            apex,
            parts.stream().flatMap(part -> part.shards().stream()).toList(),
            ShardImage.Room.BUSY);
    parts.forEach(ShardMap::clear);
    table.latest().files().saved(TableFiles.LOADED, saved);
    return table;
  }

  private static ShardMap load(Name apex, Range range, Path main) {
    try {
      TableWriter part;
      // Threads that took turns in one stretch would each have the same huge pages zeroed.
      try (OffHeap.Stretch memory = new OffHeap.Stretch(range.memory())) {
        part = TableWriter.ofRange(apex, range.base().shards(main, memory));
      }
      EntryRedoer redoer = new EntryRedoer();
      for (Piece piece : range.pieces()) {
        forEachFrame(piece, main, (bytes, length) -> redoer.redo(bytes, 0, length, part));
      }
      return part.latest().layout();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Gives each frame's length, and an array that starts with it and is used again. */
  static void forEachFrame(Piece piece, Path main, ObjIntConsumer<byte[]> reader)
      throws IOException {
    var _ =
        piece
            .file()
            .read(
                main,
                frames -> {
                  frames.skipTo(piece.start());
                  for (long left = piece.bytes(); left > 0; ) {
                    int length = frames.fill();
                    reader.accept(frames.buffer, length);
                    left -= ZoneFrames.FRAME_HEADER_BYTES + length;
                  }
                  return true;
                });
  }
}
