package interisland.base.health;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.codec.Json;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.slf4j.LoggerFactory;

class PlainTextTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 8, 10, 13, 0x1b, 0x7f, 0x85, 0x9b, 0x2028, 0x2029, 0x202e, 0xe0001})
  void whatCouldSteerAReaderIsEscapedOnceAndAsJsonReadsIt(int character) {
    String text = "a$" + Character.toString(character) + "b";
    String plain = PlainText.line(text);
    assertThat(plain).matches("[ -~]+").isEqualTo(PlainText.line(plain));
    assertThat(Json.MAPPER.readTree('"' + plain + '"').asString()).isEqualTo(text);
  }

  @Test
  void ordinaryTextAndOurOwnLinesStay() {
    assertThat(PlainText.lines("Zürich\t\\065\n東京")).isEqualTo("Zürich\t\\065\n東京");
  }

  @Test
  void neitherAMessageNorAnExceptionStartsALineOfTheLog() {
    PrintStream usual = System.err;
    ByteArrayOutputStream log = new ByteArrayOutputStream();
    System.setErr(PlainText.lineByLine(new PrintStream(log, true, UTF_8)));
    try {
      var failure = new IllegalStateException("b\nforged", new IllegalStateException("c\nforged"));
      LoggerFactory.getLogger(PlainTextTest.class).error("from {}", "a\nforged", failure);
    } finally {
      System.setErr(usual);
    }
    assertThat(log.toString(UTF_8).lines().filter(line -> line.contains("forged")))
        .hasSize(3)
        .noneMatch(line -> line.startsWith("forged"));
  }

  @Test
  void anAlarmIsOneLineAndClearsByTheSubjectThatRaisedIt() {
    Alarms alarms = new Alarms();
    alarms.raise(AlarmKind.BAD_BUNDLES, "a\nb", "c\rd");
    assertThat(alarms.active()).singleElement().asString().matches("[ -~]+");
    alarms.clear(AlarmKind.BAD_BUNDLES, "a\nb");
    assertThat(alarms.active()).isEmpty();
  }
}
