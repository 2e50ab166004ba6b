package interisland.serve.http;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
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
  void oneFileMayHoldTheKeyAndTheChain() throws Exception {
    var _ = TestChain.server(folder, "sha256");
    String text =
        Files.readString(folder.resolve("key.pem")) + Files.readString(folder.resolve("chain.pem"));
    Path both = Files.writeString(folder.resolve("both.pem"), text);
    assertThatCode(() -> TrialHandshake.require(ServerTls.load(both, both)))
        .doesNotThrowAnyException();
  }

  @Test
  void aChainThatSuchAClientWouldNotBeOfferedIsRefused() throws Exception {
    var context = TestChain.server(folder, "sha1");
    assertThatThrownBy(() -> TrialHandshake.require(context))
        .hasMessageContaining("a trial handshake failed");
  }
}
