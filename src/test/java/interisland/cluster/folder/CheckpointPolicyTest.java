package interisland.cluster.folder;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CheckpointPolicyTest {
  @Test
  void aSmallStateIsSavedLessOftenOnMoreCores() {
    assertThat(IntStream.of(1, 4, 32).mapToObj(CheckpointPolicy.DEFAULT::onCores))
        .extracting(policy -> policy.replayNanos(0) / 1_000_000)
        .containsExactly(30L, 120L, 200L);
  }
}
