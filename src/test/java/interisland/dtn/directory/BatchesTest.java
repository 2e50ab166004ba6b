package interisland.dtn.directory;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.store.MemoryStore;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class BatchesTest {
  @Test
  void piecesOfTwoBatchesForTheSamePositionsAreNotJoined() {
    Batches batches = new Batches(new MemoryStore());
    batches.keep("mars", batch(1, 100).getFirst());
    batches.keep("mars", batch(2, 200).getLast());
    assertThat(batches.take("mars", 0)).isEmpty();

    batches.keep("mars", batch(2, 200).getFirst());
    assertThat(batches.take("mars", 0)).isPresent();
  }

  private static List<Notice.Piece> batch(long seed, int bytesOverOnePiece) {
    byte[] statement = new byte[Notice.PIECE_BYTES + bytesOverOnePiece];
    new SplittableRandom(seed).nextBytes(statement);
    return Batches.cut(0, 1, List.of(new Statement.Signed(statement, new byte[0])));
  }
}
