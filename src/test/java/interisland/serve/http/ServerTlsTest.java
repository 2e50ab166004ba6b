package interisland.serve.http;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ServerTlsTest {
  @TempDir Path folder;

  @Test
  void aChainThatEndsWithAnOldRootServesAClientOfToday() throws Exception {
    var context = TestChain.server(folder, "sha256");
    assertThatCode(() -> TrialHandshake.require(context)).doesNotThrowAnyException();
  }

  @Test
  void aChainThatSuchAClientWouldNotBeOfferedIsRefused() throws Exception {
    var context = TestChain.server(folder, "sha1");
    assertThatThrownBy(() -> TrialHandshake.require(context))
        .hasMessageContaining("a trial handshake failed");
  }
}
