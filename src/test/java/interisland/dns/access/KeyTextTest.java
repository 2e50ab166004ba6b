package interisland.dns.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyTextTest {
  private static final String KEY =
      "key \"ops\" { algorithm hmac-sha256; secret \"//AA/A==\"; };\n";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "hmac-sha256:ops://AA/A==\n",
        "# for updates\r\nhmac-sha256:ops://AA/A==\r\n",
        KEY,
        "# the \"old\" key x { secret \"B\"; };\n" + KEY + "// done\n",
        "KEY ops/* name */{\r\n secret \"//AA /A==\"; # first\r\n algorithm \"hmac-sha256\";\r\n};",
        KEY + "update-policy {\n\tgrant ddns-key zonesub ANY;\n};\nnsupdate -k <keyfile>\n",
        "# hmac-sha256:ops://AA/A==\nkey:\n  - id: ops\n    algorithm: hmac-sha256\n    secret: //AA/A==\n"
      })
  void eachLayoutGivesTheSameKey(String text) {
    assertThat(KeyText.parts(text)).containsExactly("hmac-sha256", "ops", "//AA/A==");
  }

  @Test
  void twoKeysAreRefused() {
    assertThatThrownBy(() -> KeyText.parts(KEY + KEY)).hasMessageContaining("more than one");
  }

  @Test
  void aKeyFileMayHaveAComment() {
    String text = "# for updates\n" + KEY.replace("//AA/A==", "A".repeat(40));
    assertThat(TsigKey.parse(text, Set.of(), List.of()).name()).hasToString("ops.");
  }
}
