package interisland.zone.lookup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.base.health.Refusal;
import interisland.dns.Name;
import interisland.zone.Zone;
import interisland.zone.file.RecordText;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.xbill.DNS.Flags;
import org.xbill.DNS.Message;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Section;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Runs a file of zones and the replies that established servers give, named by {@code
 * -Dconformance=FILE}. Each case runs against the whole zone, and against a partial replica that is
 * filled name by name as it misses.
 */
@EnabledIfSystemProperty(named = "conformance", matches = ".+")
class ConformanceTest {
  @TestFactory
  Stream<DynamicTest> cases() throws IOException {
    return Files.readAllLines(Path.of(System.getProperty("conformance"))).stream()
        .map(JsonMapper.shared()::readTree)
        .map(json -> DynamicTest.dynamicTest(json.get("id").asString(), () -> check(json)));
  }

  private static void check(JsonNode json) {
    Rig whole = new Rig();
    String text = json.get("zone").asString();
    if (!json.get("loads").asBoolean()) {
      assertThatThrownBy(() -> whole.load(text)).as(text).isInstanceOf(Refusal.class);
      return;
    }
    Zone zone = whole.load(text);
    assertThat(zone.apex()).isEqualTo(Name.of(json.get("origin").asString()));
    Rig partial = new Rig();
    partial.tables.installPartial(zone.apex(), Rig.INFO, Rig.HEAD);
    partial.tables.advance(zone.apex(), zone.soa(), Rig.HEAD);
    for (JsonNode expected : json.get("queries")) {
      Message question =
          Rig.question(expected.get("name").asString(), expected.get("type").asString(), false);
      Message reply = whole.send(question, false);
      compare(reply, expected, text + "\n" + reply);
      while (partial.send(question, false) == null) {
        Name missing = partial.responder.missing();
        partial.tables.hold(zone.apex(), missing, zone.verdict(missing));
      }
      assertThat(partial.responder.toBytes()).as(text).isEqualTo(whole.responder.toBytes());
    }
  }

  private static void compare(Message reply, JsonNode expected, String context) {
    assertThat(Rcode.string(reply.getRcode()))
        .as(context)
        .isEqualTo(expected.get("rcode").asString());
    assertThat(reply.getHeader().getFlag(Flags.AA))
        .as(context)
        .isEqualTo(expected.get("aa").asBoolean());
    assertThat(Rig.section(reply, Section.ANSWER))
        .as(context)
        .containsExactlyInAnyOrderElementsOf(records(expected.get("answer")));
    if (!expected.get("authority").isNull()) {
      assertThat(Rig.section(reply, Section.AUTHORITY))
          .as(context)
          .containsExactlyInAnyOrderElementsOf(records(expected.get("authority")));
    }
    assertThat(Rig.section(reply, Section.ADDITIONAL))
        .as(context)
        .containsAll(records(expected.get("glue")));
  }

  private static List<String> records(JsonNode texts) {
    return texts
        .valueStream()
        .map(text -> RecordText.parse(text.asString()).toString())
        .distinct()
        .toList();
  }
}
