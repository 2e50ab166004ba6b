package interisland.zone.lookup;

import static interisland.tools.lab.RunningLab.contact;
import static interisland.tools.lab.RunningLab.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.external.xfr.StockServer;
import interisland.tools.lab.Release;
import interisland.tools.lab.RunningLab;
import interisland.tools.lab.Shell;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.ExtendedFlags;
import org.xbill.DNS.Flags;
import org.xbill.DNS.Message;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Section;
import org.xbill.DNS.SimpleResolver;

/**
 * BIND signs a tree of zones, Earth has them, Tharsis replicates them, and Luna fetches their names
 * and is then cut off. Knot serves the same files, and Unbound and delv validate from the top
 * zone's key alone.
 */
class ValidatorsIT {
  private static final List<String> SIGNED =
      List.of("nsec.earth.", "nsec3.earth.", "optout.earth.");

  private static final String RECORDS =
      """
      www A 192.0.2.1
      www A 192.0.2.2
      www TXT "text"
      a.b.c.deep A 192.0.2.3
      *.wild A 192.0.2.4
      x.y.wild TXT "closer"
      sub.*.empty A 192.0.2.5
      alias CNAME www
      dangling CNAME gone
      *.any CNAME q.wild
      abroad CNAME z.wild.nsec3.earth.
      moved DNAME wild
      caa CAA 0 issue "ca.example"
      \\000.odd A 192.0.2.6
      \\001.odd A 192.0.2.6
      \\200.odd A 192.0.2.6
      secure NS ns.secure
      secure DS 1 13 2 %s
      ns.secure A 192.0.2.7
      open NS ns
      cut.above NS ns.example.
      """
          .formatted("ab".repeat(32));

  /** Each ends within the islands' zones. */
  private static final List<String> NAMES =
      Stream.of(
              """
              www gone 0 zzz x.www x.y.gone deep c.deep x.c.deep a.b.c.deep wild *.wild q.wild
              p.q.wild x.*.wild y.wild z.y.wild q.empty *.empty alias dangling p.any abroad moved
              q.moved z.y.moved caa \\000.odd \\000\\000.odd \\002.odd \\255.odd above x.above"""
                  .split("\\s", -1))
          .toList();

  private static final List<String> CUTS = List.of("secure", "open", "cut.above");
  private static final List<String> TYPES = List.of("A", "TXT", "CNAME", "DS");

  private static Path folder;
  private static RunningLab lab;
  private static String anchor;

  @BeforeAll
  static void up() throws IOException {
    List.of("delv", "dnssec-signzone").forEach(Shell::require);
    folder = RunningLab.folder("signed-zones");
    List<List<String>> options =
        List.of(List.of(), List.of("-3", "c0ffee", "-H", "2"), List.of("-3", "-", "-A"));
    StringBuilder cuts = new StringBuilder("plain NS ns\n");
    for (int i = 0; i < SIGNED.size(); i++) {
      String zone = SIGNED.get(i);
      sign(zone, RECORDS, options.get(i));
      cuts.append(zone + " NS ns\n").append(Files.readString(folder.resolve("dsset-" + zone)));
    }
    Files.writeString(file("plain.earth."), text("plain.earth.", "to CNAME www.nsec.earth.\n"));
    sign("earth.", cuts.toString(), List.of());
    anchor = Files.readString(folder.resolve("dsset-earth.")).strip().replaceAll("\\s+", " ");
    lab =
        RunningLab.up(
            "validators",
            "speed = 20\n"
                + earth()
                + """
            [islands.tharsis]
            nodes = 1
            suffixes = ["tharsis."]
            zones = ["ZONES/tharsis.zone"]
            replicate = ["earth.", "*.earth."]
            [islands.luna]
            nodes = 1
            suffixes = ["luna."]
            """
                + contact("earth", "tharsis", 0, 100_000, 5)
                + contact("earth", "tharsis", 6_000_000, 6_100_000, 5)
                + contact("earth", "luna", 0, 6_100_000, 1));
    for (String zone : zones().toList()) {
      eventually(
          () ->
              assertThat(lab.dig("tharsis-1", "-y", lab.endpoints().tsig(), zone, "AXFR"))
                  .contains("XFR size"));
    }
    fetch(port("luna-1"));
    lab.command("lab", "link", "down", "earth", "luna").ok();
  }

  private static String earth() {
    return "[islands.earth]\nnodes = 1\nsuffixes = ['earth.']\nzones = [%s]\n"
        .formatted(zones().map(zone -> "'" + file(zone) + "'").collect(Collectors.joining(",")));
  }

  /** Luna is never asked for a zone's apex, so whatever keys it has came unasked. */
  private static List<String> fetch(int port) throws IOException {
    List<String> names =
        comparedQuestions().stream()
            .map(List::getFirst)
            .filter(name -> zones().noneMatch(name::equals))
            .collect(Collectors.toCollection(ArrayList::new));
    names.add("to.plain.earth.");
    names.add("plain.earth.");
    eventually(
        () -> {
          List<Integer> rcodes = new ArrayList<>();
          for (String name : names) {
            rcodes.add(ask(port, name, "A", false).getRcode());
          }
          assertThat(rcodes).containsOnly(Rcode.NOERROR, Rcode.NXDOMAIN);
        });
    return names;
  }

  @AfterAll
  static void down() throws IOException {
    if (lab != null) {
      lab.close();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"earth-1", "tharsis-1", "luna-1"})
  void answersAndProofsEqualKnots(String node) throws IOException {
    try (StockServer knot = new StockServer(folder.resolve("knot-" + node))) {
      knot.run(
          """
          server:
            rundir: "%s"
            listen: 127.0.0.1@%d
          database:
            storage: "%1$s"
          zone:
          """
                  .formatted(knot.folder, knot.port)
              + zones()
                  .map(zone -> "  - domain: %s\n    file: \"%s\"\n".formatted(zone, file(zone)))
                  .collect(Collectors.joining()),
          "knotd",
          "-c");
      for (String zone : zones().toList()) {
        eventually(() -> assertThat(ask(knot.port, zone, "SOA", false).getRcode()).isZero());
      }
      List<List<String>> questions = comparedQuestions();
      int port = port(node);
      SoftAssertions softly = new SoftAssertions();
      // Knot leaves out the NSEC which shows that this wildcard has no records.
      questions.removeIf(question -> question.getFirst().equals("q.empty.nsec.earth."));
      for (List<String> question : questions) {
        softly
            .assertThat(sections(ask(port, question.get(0), question.get(1), false)))
            .as("%s", question)
            .isEqualTo(sections(ask(knot.port, question.get(0), question.get(1), false)));
      }
      softly.assertAll();
    }
  }

  @Test
  void theOriginSaysThatItsSignaturesWouldExpireInTheBlackout() {
    eventually(
        () ->
            assertThat(lab.curl("earth-1", "/v1/status").out())
                .contains("signatures-expire", "while tharsis is out of reach"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"tharsis-1", "luna-1"})
  void unboundValidatesEveryKindOfAnswerAlsoAfterARestart(String node) throws IOException {
    lab.command("lab", "kill", node).ok();
    lab.restart(node);
    lab.awaitAnswering(node);
    try (StockServer unbound = new StockServer(folder.resolve("unbound-" + node))) {
      unbound.runUnbound(
          """
            val-log-level: 2
            trust-anchor-signaling: no
            aggressive-nsec: no
            harden-below-nxdomain: no
            do-not-query-localhost: no
            # The labs of other tests count on these ports, even while a node is down.
            outgoing-port-avoid: 0-32767
            trust-anchor: "%s"
          forward-zone:
            name: "."
            forward-addr: 127.0.0.1@%d
          """
              .formatted(anchor, port(node)));
      SoftAssertions softly = new SoftAssertions();
      for (List<String> question : questions()) {
        String name = question.get(0);
        // Unbound 1.17 rejects the CNAME of a DNAME when that type is asked for.
        if (name.contains(".moved.") && question.get(1).equals("CNAME")) {
          continue;
        }
        Message reply = ask(unbound.port, name, question.get(1), true);
        softly.assertThat(reply.getRcode()).as("%s", question).isIn(Rcode.NOERROR, Rcode.NXDOMAIN);
        // What an opt-out span covers is never proved secure.
        if (!name.endsWith("optout.earth.") || name.startsWith("www.")) {
          softly.assertThat(reply.getHeader().getFlag(Flags.AD)).as("%s", question).isTrue();
        }
      }
      softly.assertAll();
      Message insecure = ask(unbound.port, "to.plain.earth.", "A", true);
      assertThat(insecure.getHeader().getFlag(Flags.AD)).isFalse();
      assertThat(insecure.sectionToString(Section.ANSWER)).contains("192.0.2.1");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"tharsis-1", "luna-1"})
  void delvValidatesEveryKindOfAnswer(String node) throws IOException {
    validateWithDelv(port(node), questions());
  }

  @Test
  void namesFetchedBeforeTheSwitchGetTheirProofsUnasked() throws Exception {
    Release.LAST.require();
    String scenario =
        "speed = 20\n"
            + earth()
            + "[islands.luna]\nnodes = 1\nsuffixes = ['luna.']\n"
            + contact("earth", "luna", 0, 6_100_000, 1);
    try (RunningLab old = RunningLab.upUnswitched("validators-switch", scenario)) {
      int port = old.endpoints().node("luna-1").dnsAddress().getPort();
      List<String> names = fetch(port);
      assertThat(ask(port, "gone.nsec.earth.", "A", false).toString()).doesNotContain("RRSIG");
      eventually(() -> old.command("upgrade").ok());
      // The other lab's Luna fetched the same names from this version.
      eventually(
          () -> {
            for (String name : names) {
              assertThat(sections(ask(port, name, "A", false)))
                  .isEqualTo(sections(ask(port("luna-1"), name, "A", false)));
            }
          });
      for (String node : List.of("earth-1", "luna-1")) {
        eventually(() -> assertThat(old.curl(node, "/v1/status").out()).contains("\"alarms\":[]"));
      }
      old.command("lab", "link", "down", "earth", "luna").ok();
      validateWithDelv(port, questions().stream().filter(q -> q.get(1).equals("A")).toList());
    }
  }

  private static void validateWithDelv(int port, List<List<String>> questions) throws IOException {
    Path anchors =
        Files.writeString(
            folder.resolve("anchors"),
            anchor.replaceFirst(
                "earth. IN DS (\\d+ 13 2) (.*)", "trust-anchors { earth. static-ds $1 \"$2\"; };"));
    SoftAssertions softly = new SoftAssertions();
    for (List<String> question : questions) {
      Shell.Result result =
          Shell.run(
              "delv",
              "@127.0.0.1",
              "-p",
              port,
              "-a",
              anchors,
              "+root=earth.",
              "-q",
              question.get(0),
              "-t",
              question.get(1));
      softly
          .assertThat((result.out() + result.err()).replaceAll("resolution failed: ncache", ""))
          .as("%s", question)
          .containsPattern(
              question.get(0).endsWith("optout.earth.")
                  ? "fully validated|unsigned answer"
                  : "fully validated")
          .doesNotContain("resolution failed");
    }
    softly.assertAll();
  }

  /** Referrals too, which a validator that forwards cannot follow. */
  private static List<List<String>> comparedQuestions() throws IOException {
    List<List<String>> questions = questions();
    for (String zone : SIGNED) {
      CUTS.forEach(cut -> questions.add(List.of(cut + "." + zone, "A")));
      CUTS.forEach(cut -> questions.add(List.of("x." + cut + "." + zone, "DS")));
      questions.add(List.of("www." + zone, "NSEC"));
    }
    return questions;
  }

  private static List<List<String>> questions() throws IOException {
    List<List<String>> questions = new ArrayList<>();
    for (String zone : SIGNED) {
      NAMES.forEach(name -> TYPES.forEach(type -> questions.add(List.of(name + "." + zone, type))));
      CUTS.forEach(cut -> questions.add(List.of(cut + "." + zone, "DS")));
      Stream.of("SOA", "NS", "DNSKEY", "DS", "MX")
          .forEach(type -> questions.add(List.of(zone, type)));
      Files.readAllLines(file(zone)).stream()
          .filter(line -> line.matches("\\S+\\s+\\d+\\s+IN\\s+NSEC3\\s.*"))
          .limit(1)
          .forEach(line -> questions.add(List.of(line.split("\\s", -1)[0], "A")));
    }
    questions.add(List.of("plain.earth.", "DS"));
    return questions;
  }

  private static List<Object> sections(Message reply) {
    return List.of(
        Rcode.string(reply.getRcode()),
        reply.getHeader().getFlag(Flags.AA),
        Rig.section(reply, Section.ANSWER).stream().sorted().toList(),
        Rig.section(reply, Section.AUTHORITY).stream().sorted().toList());
  }

  private static Message ask(int port, String name, String type, boolean recursive)
      throws IOException {
    SimpleResolver resolver =
        new SimpleResolver(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
    resolver.setEDNS(0, 1232, ExtendedFlags.DO, List.of());
    return resolver.send(Rig.question(name, type, recursive));
  }

  private static int port(String node) throws IOException {
    return lab.endpoints().node(node).dnsAddress().getPort();
  }

  private static Stream<String> zones() {
    return Stream.concat(SIGNED.stream(), Stream.of("plain.earth.", "earth."));
  }

  private static Path file(String zone) {
    return folder.resolve(zone + "zone");
  }

  private static String text(String zone, String records) {
    return "$ORIGIN %s\n$TTL 600\n@ SOA ns admin 1 3600 600 86400 300\n@ NS ns\nns A 192.0.2.53\n%s"
        .formatted(zone, records);
  }

  private static void sign(String zone, String records, List<String> options) throws IOException {
    Path plain = Files.writeString(folder.resolve(zone + "unsigned"), text(zone, records));
    Shell.run("dnssec-keygen", "-q", "-K", folder, "-a", "ECDSAP256SHA256", "-f", "KSK", zone).ok();
    List<Object> places = List.of("-K", folder, "-d", folder, "-o", zone, "-f", file(zone));
    Shell.run("dnssec-signzone", "-S", "-z", "-O", "full", options, places, plain).ok();
  }
}
