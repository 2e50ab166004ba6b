package interisland.serve.dns;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class HostsGuideTest {
  @Test
  void theConfigForUnboundKeepsTheReplyToAHeldMiss() {
    assertThat(Path.of("docs/guide/hosts.md"))
        .content()
        .containsPattern(
            "## Through Unbound\\s+```yaml\\nserver:\\n(  .*\\n)*  discard-timeout: 0 ");
  }
}
