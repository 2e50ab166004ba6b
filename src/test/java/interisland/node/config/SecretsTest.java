package interisland.node.config;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.federation.trust.Curves;
import interisland.federation.trust.PartyKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecretsTest {
  private static final String SECRET = "zq7secretzq7secretzq7secretzq7se";

  /** A fault's text goes to the log, and as an alarm to everyone who may see the status. */
  @Test
  void aMistypedSecretIsNeverQuoted(@TempDir Path folder) throws IOException {
    String good =
        "party_keys = ['%s']\nisland_secret = '%s='\n[peer_tls]\ncertificate = ''\nkey = ''\n"
            .formatted(
                PartyKey.generate(Curves.REAL, new SplittableRandom(1)).privateText(),
                "A".repeat(43));
    for (String line :
        List.of(
            "[tokens.a]\nsecret = %s",
            "[tokens.a]\nsecret = 'x' '%s'",
            "[tokens.a]\nsecret = '%s",
            "[[tsig]]\nrights = []\nkey = 'hmac-sha256:%s:ops.'",
            "[[tsig]]\nrights = []\nkey = 'hmac-sha256:%s:name'",
            "[[tsig]]\nrights = []\nkey = '%1$s%1$s:ops:name'")) {
      Path file = Files.writeString(folder.resolve("secrets.toml"), good + line.formatted(SECRET));
      assertThatThrownBy(() -> Secrets.read(file))
          .as(line)
          .hasMessageMatching(".*secrets.toml:[78]: .*")
          .hasMessageNotContaining("zq7");
    }
  }
}
