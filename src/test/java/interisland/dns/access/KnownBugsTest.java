package interisland.dns.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import interisland.KnownBug;
import interisland.dns.Name;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Open bugs in reading keys. Each test asserts what is right. */
class KnownBugsTest {
  private static final String KEY =
      "key \"ops\" {\n\talgorithm hmac-sha256;\n\tsecret \"AAAAAAAAAAAAAAAAAAAAAA==\";\n};\n";

  @Test
  @KnownBug("K115")
  void aKeyFileMayHaveAComment() {
    assertThat(TsigKey.parse(KEY, Set.of(), List.of()).name()).isEqualTo(Name.of("ops."));
    assertThat(catchThrowable(() -> TsigKey.parse("# for updates\n" + KEY, Set.of(), List.of())))
        .as("K115")
        .isNull();
  }
}
