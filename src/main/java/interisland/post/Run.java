package interisland.post;

import java.util.List;
import java.util.stream.IntStream;

/**
 * An opened sheet, or consecutive pieces of one letter joined into one, as the log holds them.
 *
 * @param from the island whose seal was on each
 * @param pieces how many were joined. All but the last had {@link Mail#PIECE_BYTES}
 * @param sheet a {@link Sheet}, with the first one's number
 */
public record Run(String from, int pieces, byte[] sheet) {
  /** The pieces that were joined into this one. */
  List<Sheet.Piece> split(Sheet.Piece joined) {
    if (pieces == 1) {
      return List.of(joined);
    }
    List<byte[]> parts = Mail.cut(joined.bytes(), Mail.PIECE_BYTES);
    return IntStream.range(0, parts.size())
        .mapToObj(
            i ->
                new Sheet.Piece(
                    joined.renewed(),
                    joined.channel(),
                    joined.number() + i,
                    joined.last() && i == parts.size() - 1,
                    parts.get(i)))
        .toList();
  }
}
