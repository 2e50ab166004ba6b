package interisland.zone.journal;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.KnownBug;
import interisland.dns.Name;
import interisland.dns.Rr;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Open bugs in the journals of zones. Each test asserts what is right. */
class KnownBugsTest {
  /** Other zones' updates are applied only between two pieces. */
  @Test
  @KnownBug("K73")
  void anEditOfAHugeNameIsCutIntoPieces() {
    Name owner = Name.of("huge.earth.");
    List<Rr> adds =
        IntStream.range(0, 250)
            .mapToObj(i -> new Rr(owner, 999, 60, ByteBuffer.allocate(60_000).putInt(i).array()))
            .toList();
    assertThat(Pieces.cut(List.of(), adds, null).size()).as("K73").isGreaterThan(1);
  }
}
