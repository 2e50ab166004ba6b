package interisland.zone.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.base.health.Refusal;
import interisland.dns.Name;
import interisland.zone.Zone;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ZoneFilesTest {
  private static final String HEAD = "$ORIGIN earth.\n$TTL 1h\n@ SOA ns admin 1 2 3 4 5\n  NS ns\n";
  private static final String VARIED =
      HEAD
          + """
          ; a comment with "a quote and a (parenthesis

          WWW in 5m a 10.0.0.1 ; class first
          \tAAAA ::1
          t TXT (
            "abc;" ; the first
            "d\\"é")
          svc HTTPS 1 Svc alpn="h2,h3"
          odd\\.name TYPE731 \\# 0
          known A \\# 4 0a000002
          $GENERATE 1-3/2 h${0,2} CNAME www
          $origin sub
          @ 7 MX 5 @
          """;

  @TempDir Path folder;

  @Test
  void anUploadIsChargedForWhatItsParsingHolds() {
    String head = "$ORIGIN earth.\n@ 60 SOA ns root 1 60 60 60 60\n@ 60 NS ns.test.\n";
    String many = "$ORIGIN earth.\n$GENERATE 1-100000 h$ 60 TXT $\n";

    assertThat(charged(head)).isLessThan(1000);
    assertThat(charged(head + many)).isBetween(4L << 20, 5L << 20);
    assertThat(charged(many + head)).isGreaterThan(100_000 * 128);
  }

  private static long charged(String text) {
    LongAdder bytes = new LongAdder();
    var _ = ZoneFiles.parseText(text.getBytes(StandardCharsets.UTF_8), "body", bytes::add);
    return bytes.sum();
  }

  @Test
  void findsTheMarkOfAHiddenZoneOnlyInAComment() {
    String zone = "a. 60 SOA ns.a. root.a. 1 1 1 1 1\na. 60 NS ns.b.\n";
    Predicate<String> hidden =
        text -> ZoneFiles.parseText(text.getBytes(StandardCharsets.UTF_8), "test").hidden();

    assertThat(hidden)
        .accepts("; interisland: hidden\r\n" + zone, zone + "; interisland: hidden")
        .rejects(zone, "; interisland: hid\n" + zone, zone + "a. 60 TXT \"; interisland: hidden\"");
  }

  @Test
  void readsWhatPeopleWrite() {
    assertThat(records(ZoneFiles.parse(VARIED, "z")))
        .containsExactlyInAnyOrder(
            "earth. 3600 IN NS ns.earth.",
            "www.earth. 300 IN A 10.0.0.1",
            "www.earth. 3600 IN AAAA ::1",
            "t.earth. 3600 IN TXT \"abc;\" \"d\\\"\\195\\169\"",
            "svc.earth. 3600 IN HTTPS 1 Svc.earth. alpn=h2,h3",
            "odd\\.name.earth. 3600 IN TYPE731 \\# 0",
            "known.earth. 3600 IN A 10.0.0.2",
            "h01.earth. 3600 IN CNAME www.earth.",
            "h03.earth. 3600 IN CNAME www.earth.",
            "sub.earth. 7 IN MX 5 sub.earth.");
  }

  @Test
  void anotherZonesRecordsAreLeftOutWithAWarning() throws IOException {
    Path file = write("z", "a.mars. 1 A 1.1.1.1\n" + HEAD + "b.mars. A 1.1.1.1\nc A 1.1.1.1");
    List<String> warnings = new ArrayList<>();
    assertThat(records(ZoneFiles.read(file, null, warnings::add)))
        .containsExactlyInAnyOrder("earth. 3600 IN NS ns.earth.", "c.earth. 3600 IN A 1.1.1.1");
    assertThat(warnings)
        .containsExactly(
            file
                + ":1: a.mars. is outside the zone earth., and is left out (2 such records in all)");
  }

  @Test
  void onlyAServiceInstanceKeepsItsCaseAndItIsHeldOnce() {
    String pointers =
        "_ipp._tcp PTR Lab\\ A._IPP._tcp\n PTR lab\\ a._ipp._tcp\n\"x\" PTR Host.Example.";
    assertThat(records(ZoneFiles.parse(HEAD + pointers, "z")))
        .containsExactlyInAnyOrder(
            "earth. 3600 IN NS ns.earth.",
            "_ipp._tcp.earth. 3600 IN PTR Lab\\032A._ipp._tcp.earth.",
            "x.earth. 3600 IN PTR host.example.");
  }

  @Test
  void howAFileIsSavedMakesNoDifference() throws IOException {
    List<String> clean = records(ZoneFiles.parse(VARIED, "z"));
    for (String text :
        List.of(
            "\ufeff" + VARIED.replace("\n", "\r\n"), VARIED.replace('\n', '\r'), VARIED.strip())) {
      assertThat(records(ZoneFiles.read(write("a.zone", text)))).isEqualTo(clean);
    }
    Path wide = Files.writeString(folder.resolve("wide.zone"), VARIED, StandardCharsets.UTF_16);
    assertThatThrownBy(() -> ZoneFiles.read(wide)).hasMessageContaining("not UTF-16");
  }

  @Test
  void anAbsoluteSoaNamesTheOriginAndAMissingTtlRepeatsTheLast() {
    Zone zone =
        ZoneFiles.parse("luna. SOA ns admin 1 2 3 4 55\n NS ns\na 9 A 1.1.1.1\nb A 1.1.1.1", "z");
    assertThat(records(zone))
        .containsExactlyInAnyOrder(
            "luna. 55 IN NS ns.luna.", "a.luna. 9 IN A 1.1.1.1", "b.luna. 9 IN A 1.1.1.1");
  }

  @Test
  void anIncludedFileKeepsItsOriginToItself() throws IOException {
    write("my hosts", "a A 1.1.1.1\n$ORIGIN deep.earth.\nb A 1.1.1.2");
    Zone zone =
        ZoneFiles.read(write("a.zone", HEAD + "$INCLUDE \"my hosts\" lab\n TXT x\nns1 A 1.1.1.3"));
    assertThat(zone.names())
        .map(Name::toString)
        .containsExactlyInAnyOrder("earth.", "a.lab.earth.", "b.deep.earth.", "ns1.earth.");
    assertThatThrownBy(() -> ZoneFiles.read(write("loop", "$INCLUDE loop")))
        .hasMessageContaining("loop:1: $INCLUDE nests");
    assertThatThrownBy(() -> ZoneFiles.read(write("b", "\n$INCLUDE gone")))
        .hasMessageMatching(".*b:2: .*gone: no such file");
  }

  @Test
  void aFaultNamesItsLineAndCause() {
    Map.ofEntries(
            Map.entry("a A 10.0.0.256", "z:5: bad A data"),
            Map.entry("a MX ten x", "z:5: bad MX data: expected an integer"),
            Map.entry("a BOGUS x", "z:5: BOGUS is not a record type"),
            Map.entry("a CH TXT x", "z:5: the class is CH"),
            Map.entry("a 5x A 1.1.1.1", "z:5: 5x is not a TTL"),
            Map.entry("a TXT ( x\nb A 1.1.1.1", "z:5: a parenthesis is not closed"),
            Map.entry("\na TXT \"x\n", "z:6: a quotation mark is not closed"),
            Map.entry(
                "a TXT " + "x".repeat(256),
                "z:5: bad TXT data: a string of 256 bytes is over the limit of 255"),
            Map.entry("a 4294967295 A 1.1.1.1", "z:5: the TTL 4294967295 is over the limit"),
            Map.entry(
                "a TYPE999 \\# 64001 " + "ab".repeat(64_001),
                "z:5: a.earth. has a record with over 64000"),
            Map.entry(
                "$GENERATE 1-9 a$ A 1.1.1.1\n$GENERATE 1-16777216 b$ A 1.1.1.1",
                "z:6: a zone's $GENERATE lines"),
            Map.entry("$GENERATE 1-2 a${0,2,q} TXT x", "z:5: a${0,2,q} needs a modifier like"),
            Map.entry("a TXT", "z:5: bad TXT data: a field is missing"),
            Map.entry("a A 1.1.1.1\nb A 1.1.1.1\na CNAME b", "z:7: a.earth. has a CNAME beside"),
            Map.entry(
                "a TLSA \\# 3 030101\n TXT x",
                "z:5: a.earth. has bad TLSA data: its last field is"),
            Map.entry(
                "b.a A 1.1.1.1\na DNAME x", "z:6: a.earth. cannot have both a DNAME and names"),
            Map.entry("a NS x\na DNAME x", "z:6: a.earth. cannot have both DNAME and NS"),
            Map.entry("a RESINFO x\n RESINFO y", "z:6: a.earth. has more than one RESINFO"),
            Map.entry("@ NSEC3PARAM 1 0 0 -\n NSEC3PARAM 1 0 1 -", "z:6: earth. has more than one"),
            Map.entry("a HTTPS 1 X\n HTTPS 1 x", "z:6: a.earth. has two HTTPS records that differ"),
            Map.entry("* NS x", "z:5: *.earth. is a wildcard"),
            Map.entry("$INCLUDE other", "z:5: $INCLUDE works only in a file"),
            Map.entry(
                "$GENERATE 1-9999999 a$ TXT " + "x".repeat(200),
                "z:5: a zone's $GENERATE lines may stand for"),
            Map.entry("$GENERATE 0-99999999 a$ A 1.1.1.1", "z:5: $GENERATE must make"))
        .forEach(
            (text, fault) ->
                assertThatThrownBy(() -> ZoneFiles.parse(HEAD + text, "z"))
                    .hasMessageStartingWith(fault));
    assertThatThrownBy(() -> ZoneFiles.parse("@ 1 SOA a b 1 1 1 1 1", "z"))
        .hasMessageContaining("add an $ORIGIN line");
    assertThatThrownBy(() -> ZoneFiles.parse("", "z")).hasMessage("z: there is no SOA record");
  }

  @Test
  void uploadedBytesReadAsTheSameFileDoes() throws IOException {
    byte[] latin = (HEAD + "a TXT caf\u00e9\n").getBytes(StandardCharsets.ISO_8859_1);
    assertThat(records(ZoneFiles.parse(latin, "z")))
        .isEqualTo(records(ZoneFiles.read(Files.write(folder.resolve("z"), latin))))
        .anyMatch(record -> record.contains("caf\\233"));
  }

  @Test
  void aFolderGivesItsZoneFilesOnceEach() throws IOException {
    write("b.ZONE", HEAD);
    write("._b.zone", "junk");
    write("notes.txt", "junk");
    assertThat(ZoneFiles.readAll(List.of(folder)))
        .map(Zone::apex)
        .containsExactly(Name.of("earth."));
    write("c.zone", HEAD);
    assertThatThrownBy(() -> ZoneFiles.readAll(List.of(folder))).hasMessageContaining("is also in");
  }

  @Test
  void oneRecordNeedsATtlAndNothingAfterIt() {
    assertThat(RecordText.parse(" A.earth 5 txt \"é\"\r\n"))
        .hasToString("a.earth. 5 IN TXT \"\\195\\169\"");
    for (String data :
        List.of("AAAA 1:0:2:0:0:3:0:0", "AAAA ::ffff:102:304", "TXT \"a b\" \"\" \"\\\\\"")) {
      assertThat(RecordText.parse("a. 1 " + data))
          .hasToString("a. 1 IN " + data.replace("2:0:0:3", "2::3"));
    }
    assertThatThrownBy(() -> RecordText.parse("a.earth. A 1.1.1.1")).hasMessageContaining("no TTL");
    assertThatThrownBy(() -> RecordText.parse("a. 1 A 1.1.1.1\nb. 1 A 1.1.1.1"))
        .hasMessageContaining("more than one");
  }

  @Test
  void onlyNsec3NamesMayLieBelowADnameAtTheApex() {
    String zone =
        """
        $ORIGIN earth.
        $TTL 60
        @ SOA ns.test. root 1 60 60 60 60
        @ NS ns.test.
        @ DNAME new.
        2t7b4g4vsa5smi47k61mv5bv1a22bojr NSEC3 1 0 0 - 2t7b4g4vsa5smi47k61mv5bv1a22bojr NS SOA
        """;
    assertThat(ZoneFiles.parse(zone, "zone").size()).isEqualTo(2);
    assertThatThrownBy(() -> ZoneFiles.parse(zone + "www.old A 10.0.0.1\n", "zone"))
        .hasMessageContaining("earth. cannot have both a DNAME and names below");
  }

  @Property(seed = "1", tries = 5000)
  void damagedTextLoadsOrIsRefusedWithItsPlace(@ForAll long seed) {
    Random random = new Random(seed);
    String alphabet = "\\\"();$@. \n\t#{},-/0159aé";
    StringBuilder text = new StringBuilder(VARIED);
    for (int edits = 1 + random.nextInt(3); edits > 0; edits--) {
      int at = random.nextInt(text.length());
      text.replace(
          at, at + random.nextInt(3), "" + alphabet.charAt(random.nextInt(alphabet.length())));
    }
    try {
      assertThat(records(ZoneFiles.parse(text.toString(), "z"))).isNotEmpty();
    } catch (Refusal refusal) {
      assertThat(refusal).hasMessageStartingWith("z:");
    }
  }

  private Path write(String name, String text) throws IOException {
    return Files.writeString(folder.resolve(name), text);
  }

  private static List<String> records(Zone zone) {
    List<String> records = new ArrayList<>();
    zone.names().forEach(name -> zone.at(name).forEach(record -> records.add(record.toString())));
    return records;
  }
}
