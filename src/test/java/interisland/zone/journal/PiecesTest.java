package interisland.zone.journal;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Rr;
import interisland.zone.file.RecordText;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PiecesTest {
  /** Each new name copies its parent's entry. */
  @Test
  void aPieceHasFewChildrenOfANameThatItsTransactionMakesLarge() {
    List<Rr> adds = new ArrayList<>();
    for (int i = 0; i < 5000; i++) {
      adds.add(RecordText.parse("_http._tcp.earth. 60 IN PTR n%d._http._tcp.earth.".formatted(i)));
      adds.add(RecordText.parse("n%d._http._tcp.earth. 60 IN TXT a".formatted(i)));
    }
    List<Pieces.Part> parts = Pieces.cut(List.of(), adds, null);
    assertThat(parts.stream().mapToInt(part -> part.adds().size()).sum()).isEqualTo(adds.size());
    assertThat(parts.subList(1, parts.size()))
        .isNotEmpty()
        .allSatisfy(part -> assertThat(part.adds()).hasSizeLessThan(10));
  }
}
