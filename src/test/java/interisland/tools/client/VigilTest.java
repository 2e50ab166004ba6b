package interisland.tools.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class VigilTest {
  private final Vigil vigil = new Vigil(Duration.ofMillis(1), 2);
  private final CompletableFuture<String> reply = new CompletableFuture<>();
  private int looks;

  @Test
  void aCallToASilentNodeIsGivenUp() {
    assertThatThrownBy(() -> vigil.await(reply::get, () -> ++looks < 0))
        .hasMessageContaining("the outcome is not known");
    assertThat(looks).isEqualTo(3);
    reply.complete("too late");
  }

  @Test
  void aLongCallGoesOnWhileTheNodeRepliesNowAndThen() throws IOException {
    String result =
        vigil.await(
            reply::get,
            () -> {
              if (++looks == 50) {
                reply.complete("saved");
              }
              return looks % 3 == 0;
            });
    assertThat(result).isEqualTo("saved");
  }
}
