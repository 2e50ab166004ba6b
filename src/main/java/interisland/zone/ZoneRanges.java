package interisland.zone;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * A large zone in a checkpoint. Its hashes are cut into ranges. Each has a base with its shards,
 * and the changes since then, in a piece for each later checkpoint. A checkpoint writes all its
 * pieces to one file, renews a few bases, and links to the rest.
 *
 * @param heavy whether a shard is so large that only one at a time should pass through the heap
 */
record ZoneRanges(List<Range> ranges, boolean heavy) {
  /**
   * The shards from one {@link Shard#firstPlace} up to the next range's.
   *
   * @param bytes the size of the base
   * @param memory what its shards take when they are loaded
   * @param pieces oldest first
   */
  record Range(long from, OwnFile base, long bytes, long memory, List<Piece> pieces) {
    /** The size of the changes that a load has to apply. */
    long backlog() {
      return pieces.stream().mapToLong(Piece::bytes).sum();
    }

    Range with(List<Piece> others) {
      return new Range(from, base, bytes, memory, others);
    }

    Stream<OwnFile> files() {
      return Stream.concat(Stream.of(base), pieces.stream().map(Piece::file));
    }
  }

  /** Some frames of a file. Each holds entries, deleted ones too, after their lengths. */
  record Piece(OwnFile file, ZoneFrames.Place start, long bytes) {}

  List<OwnFile> files() {
    return ranges.stream().flatMap(Range::files).distinct().toList();
  }

  ByteWriter write(ByteWriter out) {
    List<OwnFile> files = files();
    out.u8(heavy ? 1 : 0).varint(files.size());
    files.forEach(file -> file.describe(out));
    out.varint(ranges.size());
    for (Range range : ranges) {
      out.varint(range.from).varint(files.indexOf(range.base));
      out.varint(range.bytes).varint(range.memory).varint(range.pieces.size());
      for (Piece piece : range.pieces) {
        out.varint(files.indexOf(piece.file));
        out.varint(piece.start.offset()).varint(piece.start.frame()).varint(piece.bytes);
      }
    }
    return out;
  }

  static ZoneRanges read(ByteReader in) {
    boolean heavy = in.u8() != 0;
    List<OwnFile> files =
        Stream.generate(() -> OwnFile.described(in)).limit(in.count(in.remaining())).toList();
    List<Range> ranges = new ArrayList<>();
    for (int left = in.count(in.remaining()); left > 0; left--) {
      ranges.add(
          new Range(in.varint(), file(files, in), in.varint(), in.varint(), pieces(files, in)));
    }
    return new ZoneRanges(ranges, heavy);
  }

  private static List<Piece> pieces(List<OwnFile> files, ByteReader in) {
    List<Piece> pieces = new ArrayList<>();
    for (int left = in.count(in.remaining()); left > 0; left--) {
      pieces.add(
          new Piece(
              file(files, in),
              new ZoneFrames.Place(in.varint(), in.count(Integer.MAX_VALUE)),
              in.varint()));
    }
    return pieces;
  }

  private static OwnFile file(List<OwnFile> files, ByteReader in) {
    return files.get(in.count(files.size() - 1));
  }
}
