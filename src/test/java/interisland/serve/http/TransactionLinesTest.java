package interisland.serve.http;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.health.Refusal;
import java.io.ByteArrayInputStream;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TransactionLinesTest {
  private static final String GOOD = "{\"zone\": \"earth.\", \"delete\": []}";
  private static final String SPREAD = "{\n\"zone\": \"earth.\"\n}";

  @ParameterizedTest
  @ValueSource(strings = {", \"add\": []}", "}", "]", " x", " 12", " 1x", " \"", " null", GOOD})
  void nothingOfALineIsTakenIfMoreFollowsOnIt(String rest) {
    for (String end : List.of("", "\n", "\r\n" + GOOD)) {
      assertThat(read(GOOD + "\n" + GOOD + rest + end, UTF_8)).containsExactly("1", "bad 2");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {", \"add\": []}", "}", "x", "12", "1x", "\"", "null", "{"})
  void aLineIsTakenThoughTheNextIsBad(String bad) {
    assertThat(read(GOOD + " \n\n" + bad + "\n" + GOOD, UTF_8)).containsExactly("1", "bad 3");
  }

  @Test
  void aTransactionOfSeveralLinesIsTakenOnlyIfNothingStrayFollows() {
    assertThat(read(SPREAD + "\n" + SPREAD + "\n", UTF_16)).containsExactly("1", "4");
    assertThat(read(SPREAD + "\n, \"add\": []\n}", UTF_8)).containsExactly("bad 1");
  }

  /** The line of each transaction that is taken, and then that of the fault. */
  private static List<String> read(String body, Charset charset) {
    var lines = new TransactionLines(new ByteArrayInputStream(body.getBytes(charset)), _ -> {});
    List<String> seen = new ArrayList<>();
    try {
      while (lines.next() != null) {
        seen.add(String.valueOf(lines.line()));
      }
    } catch (Refusal _) {
      seen.add("bad " + lines.line());
    }
    return seen;
  }
}
