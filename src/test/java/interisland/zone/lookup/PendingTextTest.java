package interisland.zone.lookup;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PendingTextTest {
  @Test
  void nothingOfAnEarlierTextStays() {
    PendingText text = new PendingText();
    SplittableRandom random = new SplittableRandom(1);
    for (int i = 0; i < 10_000; i++) {
      String ticket = Long.toHexString(random.nextLong());
      Expectation when =
          i % 50 == 0
              ? Expectation.SILENT
              : Expectation.of(1_800_000_000_000L + random.nextLong(200_000_000));
      assertThat(new String(text.of(ticket, when), US_ASCII))
          .isEqualTo("pending ticket=" + ticket + " expected=" + when.text());
    }
  }
}
