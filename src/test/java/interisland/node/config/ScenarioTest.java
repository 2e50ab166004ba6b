package interisland.node.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.base.health.Refusal;
import interisland.federation.plan.Contact;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScenarioTest {
  private static final String TEXT =
      """
      speed = 2.5
      relays = ["orbiter"]
      [islands.earth]
      nodes = 3
      suffixes = ["Earth."]
      zones = ["earth.zone", {path = "more", stale_after_s = 0.5}]
      [[contacts]]
      from = "earth"
      to = "orbiter"
      both_ways = true
      start_s = 0
      end_s = 28800
      every_s = 86400
      bits_per_s = 2e6
      delay_s = 1.28
      loss = 0.01
      """;

  @TempDir Path folder;

  private Scenario read(String text) throws IOException {
    return Scenario.read(Files.writeString(folder.resolve("s.toml"), text));
  }

  @Test
  void eachNamedLinkHasItsOwnDirectionsAndAllMustBeNamed() throws IOException {
    String second = TEXT.substring(TEXT.indexOf("[[contacts]]")) + "via = 'thin'\n";
    assertThat(read(TEXT + "via = 'wide'\n" + second).directions())
        .extracting(Scenario.Direction::via)
        .containsExactly("wide", "wide", "thin", "thin");
    assertThatThrownBy(() -> read(TEXT + second)).hasMessageContaining("must all have a `via`");
  }

  @Test
  void readsFades() throws IOException {
    Scenario scenario = read(TEXT.replace("loss = 0.01", "fade = 0.05\nfade_s = 0.3"));
    assertThat(scenario.contacts().getFirst().noise().fades())
        .isEqualTo(new Scenario.Fades(0.05, 300));
  }

  @Test
  void thePlanHasTheCapAndNotTheModem() throws IOException {
    Scenario scenario =
        read(
            TEXT.replace(
                "loss = 0.01", "real_bits_per_s = 9600\nmtu = 1280\nmax_bytes_per_day = 16000"));
    assertThat(scenario.contacts().getFirst().noise().modem())
        .isEqualTo(new Scenario.Modem(9600, 1280));
    assertThat(scenario.plan(0))
        .allMatch(
            contact -> contact.maxBytesPerDay() == 16_000 && contact.bitsPerSecond() == 2_000_000);
  }

  @Test
  void readsWholeNumbersAndFractionsAlike() throws IOException {
    Scenario scenario = read(TEXT);
    assertThat(scenario.speed()).isEqualTo(2.5);
    assertThat(scenario.islands().getFirst().zones())
        .containsExactly(
            new ZoneSource(folder.resolve("earth.zone"), 172_800_000),
            new ZoneSource(folder.resolve("more"), 500));
    assertThat(scenario.plan(1000))
        .containsExactly(
            new Contact("earth", "orbiter", 1000, 28_801_000, 86_400_000, 2_000_000, 1280, 1280),
            new Contact("orbiter", "earth", 1000, 28_801_000, 86_400_000, 2_000_000, 1280, 1280));
  }

  @Test
  void aByteOrderMarkAndCarriageReturnsChangeNothing() throws IOException {
    assertThat(read("\uFEFF" + TEXT.replace("\n", "\r\n"))).isEqualTo(read(TEXT));
  }

  @Test
  void onlyAnnouncedBlackoutsLeaveThePlan() throws IOException {
    String blackout = "[[blackouts]]\nfrom='earth'\nto='orbiter'\nstart_s=0\nend_s=86400\n";
    assertThat(read(TEXT + blackout).plan(0).getFirst().startMs()).isEqualTo(86_400_000);
    assertThat(read(TEXT + blackout + "announced=false").plan(0)).isEqualTo(read(TEXT).plan(0));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          loss = 0.01     | los = 0.01       | s.toml:16: los: unknown key
          loss = 0.01     | loss = 2         | s.toml:16: loss: must be from 0 to 1, not 2
          loss = 0.01     | loss = nan       | s.toml:16: loss: must be from 0 to 1
          loss = 0.01     | fade = 2         | s.toml:16: fade: must be from 0 to 1, not 2
          loss = 0.01     | fade_s = 0       | s.toml:16: fade_s: must be from 0.001 to
          nodes = 3       | nodes = 2.5      | s.toml:4: nodes: must be a whole number
          nodes = 3       | nodes = "3"      | s.toml:4: nodes: must be a number
          nodes = 3       | nodes =          | s.toml:4:
          to = "orbiter"  | to = "mars"      | s.toml:9: to: "mars" is not an island or relay (earth, orbiter)
          end_s = 28800   | end_s = 0        | s.toml:12: end_s: must be after start_s
          every_s = 86400 | every_s = 60     | s.toml:13: every_s: is shorter than the contact
          delay_s = 1.28  | delay = 1.28     | s.toml:7: the key delay_s is missing (is delay on line 15 meant
          ["Earth."]      | ["a..b"]         | s.toml:5: suffixes: not a domain name
          ["orbiter"]     | ["earth-2"]      | s.toml:2: relays: the name earth-2 is already in use
          islands.earth   | islands."../x"   | s.toml:3: ../x: "../x" is not a name
          """)
  void aFaultNamesTheFileTheLineAndTheCause(String right, String wrong, String message) {
    assertThatThrownBy(() -> read(TEXT.replace(right, wrong)))
        .isInstanceOf(Refusal.class)
        .hasMessageContaining(message);
  }
}
