package interisland.node.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.base.health.Refusal;
import interisland.federation.Party;
import interisland.federation.plan.Contact;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PlanFileTest {
  private static final long START = Instant.parse("2031-05-04T09:00:00Z").toEpochMilli();
  private static final PlanFile.Context NUMBERS = new PlanFile.Context(null, START);
  private static final String ION =
      """
      \uFEFF# a real file mixes in other commands
      1 1 ''
      s
      a contact -1 0 1 1 0
      a contact +0 +3600 1 1 100000
      a contact +0 +3600 1 2 250000 1.0
      A Contact 2031/05/04-09:00:00 +3600 2 1 999
      c contact +0 2 1 1000
      a contact +0 +3600 1 3 1000
      a contact +4000 +5000 1 2 1000
      d contact +4000 1 2
      a range +0 +3600 1 2 1320   # both ways
      a range +1800 +3600 2 1 1300
      a scheme ipn 'ipnfw' 'ipnadminep'
      """
          .replace("\n", "\r\n");
  private static final String HDTN =
      """
      {"note": {"contacts": 1}, "contacts": [
        {"contact": 0, "source": 1, "dest": 2, "startTime": 0, "endTime": 3600, "rateBitsPerSec": 2000000, "owlt": 1320},
        {"source": "2", "dest": 1, "startTime": 1935651600, "endTime": 1935655200, "rate": 0.5}
      ]}
      """;

  private final Path folder;

  PlanFileTest(@TempDir Path folder) {
    this.folder = folder;
  }

  @Test
  void ionContactsTakeTheirRanges() throws IOException {
    PlanFile plan = read("host1.txt", ION, NUMBERS);
    assertThat(plan.contacts())
        .containsExactly(
            contact("1", "2", 0, 3600, 2_000_000, 1320),
            contact("2", "1", 0, 1800, 8000, 1320),
            contact("2", "1", 1800, 3600, 8000, 1300));
    assertThat(plan.warnings())
        .map(warning -> warning.substring(warning.indexOf("host1.txt:")))
        .containsExactly(
            "host1.txt:9: this contact has no range, and is left out",
            "host1.txt:2: a command that changes no contact or range is left out, and 2 more up to line 14",
            "host1.txt:4: a loopback or a registration is left out, and 1 more up to line 5");
    assertThat(PlanFile.isForeign(folder.resolve("host1.txt"))).isTrue();
    assertThat(
            read(
                    "at.ionrc",
                    "@ 2031/05/04-09:00:00\n" + ION.substring(1),
                    new PlanFile.Context(null, null))
                .contacts())
        .isEqualTo(plan.contacts());
  }

  @Test
  void aMissionsPlanIsReadAsIonReadsIt() throws IOException {
    List<Party> parties =
        List.of(
            new Party("a", 1, Party.Kind.AGENT, List.of(), List.of()),
            new Party("b", 2, Party.Kind.AGENT, List.of(), List.of()));
    String text =
        """
        add contact +0 +60 1 0.2 1000
        add contact +100 +160 1 2 1000
        delete contact +100 1 2
        a contact +0 +60 2 977000.1 1000
        change contact +0 2 977000.1 5
        a contact +200 -1 1 2 1000 0.5
        add range +0 +300 1 2 7
        """;
    PlanFile plan = read("a.txt", text, new PlanFile.Context(parties, START));
    assertThat(PlanFile.isForeign(folder.resolve("a.txt"))).isTrue();
    assertThat(plan.contacts())
        .containsExactly(contact("a", "b", 0, 60, 8000, 7), contact("a", "b", 200, 300, 8000, 7));
    assertThat(plan.warnings())
        .satisfiesExactly(
            first -> assertThat(first).contains(":6: this contact counts as certain"),
            second -> assertThat(second).contains(":6: part of this contact has no range"),
            third -> assertThat(third).contains(":4: node 977000.1 is no party", "1 more"));
  }

  @Test
  void aMisspeltLineIsRefused() {
    for (String line :
        List.of(
            "a contcat +0 +9 1 2 5", "q contact +0 +9 1 2 5", "a contact +0 +9 1.2.3 2 5", "@")) {
      assertThatThrownBy(() -> read("a.rc", ION + line, NUMBERS)).hasMessageContaining("a.rc:15: ");
    }
  }

  @Test
  void hdtnTimesMayBeRelativeOrUnix() throws IOException {
    assertThat(read("plan.JSON", HDTN, NUMBERS).contacts())
        .containsExactly(
            contact("1", "2", 0, 3600, 2_000_000, 1320), contact("2", "1", 0, 3600, 500_000, 0));
  }

  @Test
  void anHdtnRateOfZeroIsNoLimitAndABackwardContactIsLeftOut() throws IOException {
    PlanFile plan =
        read("a.json", HDTN.replace("0.5", "0").replace("Time\": 0", "Time\": 9999"), NUMBERS);
    assertThat(plan.contacts())
        .containsExactly(contact("2", "1", 0, 3600, Contact.MAX_BITS_PER_SECOND, 0));
    assertThat(plan.warnings())
        .singleElement()
        .asString()
        .contains("a.json:2: a contact that ends");
  }

  @Test
  void aLongPlanReadsAlikeInEveryLayoutAndItsFaultsKeepTheirLines() throws IOException {
    String keys =
        "from = \"a\",to = 'b',start = 2031-05-04T09:00:00Z,end = 2031-05-04T10:00:00Z,bits_per_s = 8,delay_s = 1";
    String comments = "# it's [[contacts]] {\r\n\n".repeat(20_000);
    String tables = ("[[contacts]] # x\n  " + keys.replace(',', '\n') + "\n").repeat(2000);
    String items = ("  {" + keys + "}, # x\n").repeat(2000);
    List<Contact> all = Collections.nCopies(2000, contact("a", "b", 0, 3600, 8, 1));
    assertThat(read("a.toml", comments + tables + comments, NUMBERS).contacts()).isEqualTo(all);
    assertThat(read("a.toml", "contacts = [" + comments + items + "]", NUMBERS).contacts())
        .isEqualTo(all);
    Map.of(
            comments + tables + "odd = 1",
            "a.toml:54001: odd: unknown key",
            comments + tables + "to = 'c'",
            "a.toml:54001: to previously defined at line 53996",
            tables + "x = \"\"\"\n\n#\"\"\"\ny =",
            "a.toml:14004: ",
            "contacts = [" + comments + items + "{from = 1}]",
            "a.toml:42001: from: must be text",
            "contacts = [" + items + ",{}]",
            "a.toml:2001: ",
            "[[contacts]]\n".repeat(100_001),
            "a.toml:100001: over the limit of 100,000 contacts")
        .forEach(
            (text, fault) ->
                assertThatThrownBy(() -> read("a.toml", text, NUMBERS))
                    .hasMessageContaining(fault));
  }

  @Test
  void aFederationFileMayNameAPlanAndCutBlackoutsFromIt() throws IOException {
    Files.writeString(folder.resolve("plan.json"), HDTN);
    String text =
        """
        parties.earth = {number = 1, kind = "agent"}
        parties.mars = {number = 2, kind = "agent"}
        plans = [{file = "plan.json", start = 2031-05-04T09:00:00Z}]
        blackouts = [{from = "mars", to = "earth", start = 2031-05-04T08:00:00Z, end = 2031-05-04T11:00:00Z}]
        """;
    assertThat(read("federation.toml", text, NUMBERS).contacts())
        .containsExactly(contact("earth", "mars", 0, 3600, 2_000_000, 1320));
    assertThatThrownBy(
            () -> read("federation.toml", text.replace("number = 2", "number = 5"), NUMBERS))
        .hasMessageContaining("plan.json:2: no party of the federation has the number 2");
  }

  @Test
  void faultsNameTheirLines() {
    var unstarted = new PlanFile.Context(null, null);
    assertThatThrownBy(() -> read("a.rc", ION, unstarted))
        .hasMessageContaining("a.rc:6: a relative time needs an explicit start");
    assertThatThrownBy(() -> read("a.json", HDTN, unstarted))
        .hasMessageContaining("a.json:2: a relative time");
    assertThatThrownBy(() -> read("a.rc", ION + "a contact +10 +20 1 2 5", NUMBERS))
        .hasMessageContaining(":15: it overlaps the contact on line 6");
    assertThatThrownBy(() -> read("a.rc", "\na contact 2031/02/30-00:00:00 +9 1 2 5", NUMBERS))
        .hasMessageContaining(":2: '2031/02/30");
    assertThatThrownBy(() -> read("a.rc", "a contact +0 +9 1 2 5", NUMBERS))
        .hasMessageContainingAll("no usable contact", "no range");
    assertThatThrownBy(() -> read("a.json", HDTN.replace("\"dest\": 1,", ""), NUMBERS))
        .hasMessageContaining(":3: dest is missing");
    assertThatThrownBy(() -> read("a.json", HDTN.replace("0.5}", "0.5,,}"), NUMBERS))
        .hasMessageContaining("a.json:3: ");
  }

  @Test
  void aLightTimeOfYearsIsRefusedInEveryFormat() {
    Map.of(
            "a.rc",
            "a contact +0 +9 1 2 5\na range +0 +9 1 2 99999999999",
            "a.json",
            "{\"contacts\": [{\"source\": 1, \"dest\": 2, \"startTime\": 0, \"endTime\": 9, \"rate\": 1, \"owlt\": 1e11}]}",
            "a.toml",
            "[[contacts]]\nfrom='a'\nto='b'\nstart=2031-01-01T00:00:00Z\nend=2031-01-02T00:00:00Z\nbits_per_s=1\ndelay_s=1e11")
        .forEach(
            (name, text) ->
                assertThatThrownBy(() -> read(name, text, NUMBERS))
                    .hasMessageContaining(name + ":1: bad contact: its light time"));
  }

  @Test
  void damagedFilesAreReadOrRefused() throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    String marks = "0123456789+-*@#{}[]\":,/ \n";
    for (int i = 0; i < 4000; i++) {
      StringBuilder text = new StringBuilder(i % 2 == 0 ? ION : HDTN);
      for (int edits = random.nextInt(1, 4); edits > 0; edits--) {
        int at = random.nextInt(text.length());
        text.replace(
            at,
            at + random.nextInt(i % 7 == 0 ? 60 : 3),
            String.valueOf(marks.charAt(random.nextInt(marks.length()))));
      }
      try {
        assertThat(read(i % 2 == 0 ? "a.rc" : "a.json", text.toString(), NUMBERS).contacts())
            .allMatch(each -> each.endMs() > each.startMs() && each.bitsPerSecond() > 0);
      } catch (Refusal refusal) {
        assertThat(refusal).hasMessageStartingWith(folder.toString());
      }
    }
  }

  private PlanFile read(String name, String text, PlanFile.Context context) throws IOException {
    return PlanFile.read(Files.writeString(folder.resolve(name), text), context);
  }

  private static Contact contact(
      String from, String to, long startS, long endS, long rate, long delayS) {
    return new Contact(
        from,
        to,
        START + 1000 * startS,
        START + 1000 * endS,
        0,
        rate,
        1000 * delayS,
        1000 * delayS);
  }
}
