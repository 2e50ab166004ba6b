package interisland.base.udp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LoneCoreTest {
  private static final String NAME = "warm-up-held";

  @Test
  void theWarmUpGivesWayUntilTheGatewayHasCaughtUp() {
    CompletableFuture<Boolean> mayRank = new CompletableFuture<>();
    CompletableFuture<Boolean> caughtUp = new CompletableFuture<>();
    CompletableFuture<Boolean> ended = new CompletableFuture<>();
    Thread.ofPlatform()
        .name(NAME)
        .daemon()
        .start(
            () -> {
              mayRank.complete(ThreadPriority.WRITES.claim());
              ended.join();
            });
    try {
      assumeTrue(mayRank.join(), "not permitted");
      LoneCore.holdBack(caughtUp);
      assertThat(warmUp()).singleElement().matches(ThreadPriority.SPARE::isOf);
      caughtUp.complete(true);
      assertThat(warmUp()).singleElement().matches(ThreadPriority.ORDINARY::isOf);
    } finally {
      caughtUp.complete(true);
      ended.complete(true);
    }
  }

  private static List<OwnThread> warmUp() {
    return OwnThread.all().stream().filter(each -> each.isNamed(NAME)).toList();
  }
}
