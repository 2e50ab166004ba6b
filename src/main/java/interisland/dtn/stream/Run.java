package interisland.dtn.stream;

import com.fasterxml.jackson.annotation.JsonProperty;
import interisland.base.codec.MalformedException;
import java.util.List;
import java.util.stream.IntStream;

/**
 * An opened stream frame, or consecutive fragments of one message joined into one, as the log holds
 * them.
 *
 * @param from the island whose seal was on each
 * @param fragments how many were joined. All but the last had {@link StreamState#PIECE_BYTES}
 * @param streamFrame a {@link StreamFrame}, with the first one's number
 */
public record Run(
    String from, @JsonProperty("pieces") int fragments, @JsonProperty("sheet") byte[] streamFrame) {
  /** False for a pulse or an acknowledgement. */
  boolean holdsFragment() {
    try {
      return fragments > 1 || StreamFrame.read(streamFrame).body() instanceof StreamFrame.Piece;
    } catch (MalformedException _) {
      return false; // applying it raises the alarm
    }
  }

  /** The fragments that were joined into this one. */
  List<StreamFrame.Piece> split(StreamFrame.Piece joined) {
    if (fragments == 1) {
      return List.of(joined);
    }
    List<byte[]> parts = StreamState.cut(joined.bytes(), StreamState.PIECE_BYTES);
    return IntStream.range(0, parts.size())
        .mapToObj(
            i ->
                new StreamFrame.Piece(
                    joined.renewed(),
                    joined.channel(),
                    joined.number() + i,
                    joined.last() && i == parts.size() - 1,
                    parts.get(i)))
        .toList();
  }
}
