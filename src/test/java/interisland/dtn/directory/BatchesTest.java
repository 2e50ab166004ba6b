package interisland.dtn.directory;

import static org.assertj.core.api.Assertions.assertThatCode;

import interisland.KnownBug;
import interisland.base.store.MemoryStore;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class BatchesTest {
  @Test
  @KnownBug("pieces_of_two_batches_are_joined")
  void piecesOfTwoBatchesForTheSamePositionsAreNotJoined() {
    Batches batches = new Batches(new MemoryStore());
    batches.keep("mars", batch(1, 100).getFirst());
    batches.keep("mars", batch(2, 200).getLast());
    assertThatCode(() -> batches.take("mars", 0))
        .as("pieces_of_two_batches_are_joined")
        .doesNotThrowAnyException();
  }

  private static List<Notice.Piece> batch(long seed, int bytesOverOnePiece) {
    byte[] statement = new byte[Notice.PIECE_BYTES + bytesOverOnePiece];
    new SplittableRandom(seed).nextBytes(statement);
    return Batches.cut(0, 1, List.of(new Statement.Signed(statement, new byte[0])));
  }
}
