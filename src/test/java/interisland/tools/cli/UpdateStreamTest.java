package interisland.tools.cli;

import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.codec.Json;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class UpdateStreamTest {
  private static final Duration LONG = Duration.ofDays(1);

  /** Nothing is available after each burst, until it is waited for. */
  private static InputStream bursts(String... texts) {
    return new SequenceInputStream(
        Collections.enumeration(
            Stream.of(texts).map(text -> new ByteArrayInputStream(text.getBytes(UTF_8))).toList()));
  }

  /** Each body, after the number of lines before it. */
  private static List<String> bodies(InputStream in, Duration callTime) throws IOException {
    UpdateStream stream = new UpdateStream(in, callTime);
    List<String> bodies = new ArrayList<>();
    while (stream.awaitMore()) {
      ByteArrayOutputStream body = new ByteArrayOutputStream();
      stream.writeTo(body);
      bodies.add(stream.linesBefore() + ":" + body.toString(UTF_8));
    }
    return bodies;
  }

  @Test
  void aPauseEndsACallBeforeALineThatIsNotWhole() throws IOException {
    assertThat(bodies(bursts("\n", "{}\n{}\n{\"a\"", ":1}\n", " \n", "{}"), LONG))
        .containsExactly("1:{}\n{}\n", "3:{\"a\":1}\n", "5:{}");
  }

  @Test
  void inputThatNeverPausesIsDividedByTime() throws IOException {
    assertThat(bodies(bursts("{ }\n{ }\n"), Duration.ZERO)).containsExactly("0:{ }\n", "1:{ }\n");
  }

  @Test
  void aTransactionOfManyLinesEndsOnlyWhereAnotherBegins() throws IOException {
    assertThat(bodies(bursts("{\"a\":\n", "\"}\"}\n", "{\n}\n", ",\"add\":[]}\n"), Duration.ZERO))
        .containsExactly("0:{\"a\":\n\"}\"}\n", "2:{\n}\n,\"add\":[]}\n");
  }

  @Test
  void aLineThatIsNeverClosedEndsItsCall() throws IOException {
    assertThat(bodies(bursts("{\"add\":[\"x\"\n{}\n{}\n{}\n"), LONG).getFirst())
        .isEqualTo("0:{\"add\":[\"x\"\n{}\n");
  }

  @Test
  void aLineMayBeLargerThanTheBuffer() throws IOException {
    String line = "{\"add\":[" + "\"x\",".repeat(600_000) + "\"x\"]}\n";
    assertThat(bodies(bursts(line + line), Duration.ZERO))
        .containsExactly("0:" + line, "1:" + line);
  }

  @Test
  void anotherEncodingIsNotDivided() throws IOException {
    assertThat(bodies(new ByteArrayInputStream("{}\n{}\n".getBytes(UTF_16LE)), Duration.ZERO))
        .hasSize(1);
  }

  @Test
  void anErrorCountsTheLinesAndTransactionsOfEarlierCalls() {
    UpdateTally tally = new UpdateTally();
    tally.add(Json.MAPPER.readTree("{\"applied\":3,\"serials\":{\"a.\":4,\"b.\":2}}"), 0);
    String refused =
        """
        {"error":"line %d: bad (%d saved before it)","line":%1$d,"applied":%2$d,"serials":{%s}}""";
    assertThat(tally.add(Json.MAPPER.readTree(refused.formatted(2, 1, "\"a.\":5")), 4))
        .hasToString(refused.formatted(6, 4, "\"a.\":5,\"b.\":2"));
  }
}
