package interisland.zone.lookup;

import static interisland.zone.lookup.Rig.section;
import static org.assertj.core.api.Assertions.assertThat;
import static org.xbill.DNS.Section.ADDITIONAL;
import static org.xbill.DNS.Section.ANSWER;
import static org.xbill.DNS.Section.AUTHORITY;

import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.zone.Behind;
import interisland.zone.Claim;
import interisland.zone.Node;
import interisland.zone.Zone;
import interisland.zone.ZoneInfo;
import interisland.zone.Zones;
import interisland.zone.lookup.Responder.Outcome;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.EDNSOption;
import org.xbill.DNS.ExtendedErrorCodeOption;
import org.xbill.DNS.Flags;
import org.xbill.DNS.GenericEDNSOption;
import org.xbill.DNS.Message;
import org.xbill.DNS.OPTRecord;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Type;

class ResponderTest {
  private static final String EARTH_SOA = "earth. 600 IN SOA ns.earth. admin.earth. 7 1 1 1 300";
  private static final String LUNA_SOA = "luna. 600 IN SOA ns.luna. admin.luna. 0 1 1 1 300";
  private static final Name LUNA = Name.of("luna.");

  private final Rig rig = new Rig();
  private final Zone luna = rig.zone("luna.", 0, "base A 10.0.1.1\n* TXT any");

  @BeforeEach
  void loadEarth() {
    rig.zone(
        "earth.",
        7,
        """
        www A 10.0.0.1
            MX 5 mail.www
            TYPE731 \\# 2 0a0b
        *.d A 10.0.0.2
        r.c.d A 10.0.0.3
        moon CNAME base.luna.
        away CNAME example.org.
        loop CNAME loop
        old DNAME earth.
        grow DNAME a123456789012345678901234567890123456789012345678901234567890.grow
        sub NS ns.sub
            NS www
            DS 1 13 2 %s
        ns.sub A 10.0.0.4
        $GENERATE 1-40 many A 10.0.2.$
        $GENERATE 1-50 c$ CNAME c${1}
        """
            .formatted("AB".repeat(32)));
  }

  @Test
  void anAnswerEchoesItsQuestionAndStatesItsZone() {
    Message reply = rig.ask("WwW.eArth.", "MX");
    assertThat(reply.getQuestion().getName()).hasToString("WwW.eArth.");
    assertThat(reply.getHeader().printFlags()).isEqualToIgnoringWhitespace("qr aa rd ra");
    assertThat(section(reply, ANSWER)).containsExactly("www.earth. 600 IN MX 5 mail.www.earth.");
    assertThat(section(reply, ADDITIONAL)).containsExactly(EARTH_SOA);
    assertThat(reply.getOPT()).isNull();
    assertThat(section(rig.ask("earth.", "SOA"), ADDITIONAL)).isEmpty();
    assertThat(section(rig.ask("www.earth.", "TYPE731"), ANSWER))
        .containsExactly("www.earth. 600 IN TYPE731 \\# 2 0A0B");
  }

  @Test
  void aLargeNameIsAnsweredFromAnExcerpt() {
    Zone zone =
        rig.zone(
            "large.",
            1,
            """
            $GENERATE 1-200 x A 10.0.2.$
            $GENERATE 1-20 x MX $ x
            $GENERATE 1-3000 x PTR h$.a-long-name-that-compresses-well
            $GENERATE 1-50000 x TYPE999 \\# 3 ${0,6,x}
            x AAAA ::1
              TYPE1000 \\# 1 07
            to CNAME x
            $GENERATE 1-500 cut NS n$.elsewhere.example.
            cut DS 1 13 2 %s
            """
                .formatted("AB".repeat(32)));
    Name name = Name.of("x.large.");
    for (String type : List.of("A", "MX", "PTR", "TXT", "AAAA", "TYPE999", "TYPE1000", "URI")) {
      int code = Type.value(type);
      List<String> all =
          zone.at(name).stream().filter(rr -> rr.type() == code).map(Rr::toString).toList();
      Message udp = rig.ask("x.large.", type);
      assertThat(udp.getHeader().getFlag(Flags.TC)).as(type).isEqualTo(all.size() > 20);
      assertThat(section(udp, ANSWER)).isEqualTo(all.size() > 20 ? List.of() : all);
      Message tcp = rig.send(Rig.question("x.large.", type, true), true);
      assertThat(tcp.getRcode()).isEqualTo(code == 999 ? Rcode.SERVFAIL : Rcode.NOERROR);
      assertThat(section(tcp, ANSWER)).isEqualTo(code == 999 ? List.of() : all);

      Node node = new Node();
      node.readFor(code, 1232);
      zone.find(name.wire(), name.length(), name.hash(), node);
      assertThat(node.recordsTo()).isLessThan(10_000);
    }
    assertThat(rig.ask("x.large.", "ANY").getHeader().getFlag(Flags.TC)).isTrue();
    assertThat(rig.send(Rig.question("x.large.", "ANY", true), true).getRcode())
        .isEqualTo(Rcode.SERVFAIL);
    assertThat(section(rig.ask("to.large.", "AAAA"), ANSWER)).hasSize(2);
    assertThat(section(rig.ask("cut.large.", "DS"), ANSWER)).hasSize(1);
    assertThat(rig.ask("a.cut.large.", "A").getHeader().getFlag(Flags.TC)).isTrue();
    assertThat(section(rig.send(Rig.question("a.cut.large.", "A", false), true), AUTHORITY))
        .hasSize(500);
  }

  @Test
  void aWildcardStopsAtTheClosestEncloser() {
    assertThat(section(rig.ask("x.y.d.earth.", "A"), ANSWER))
        .containsExactly("x.y.d.earth. 600 IN A 10.0.0.2");
    assertThat(rig.ask("x.c.d.earth.", "A").getRcode()).isEqualTo(Rcode.NXDOMAIN);
    assertThat(rig.ask("x.r.c.d.earth.", "A").getRcode()).isEqualTo(Rcode.NXDOMAIN);
    Message empty = rig.ask("c.d.earth.", "A");
    assertThat(empty.getRcode()).isEqualTo(Rcode.NOERROR);
    assertThat(section(empty, AUTHORITY)).containsExactly(EARTH_SOA.replace("600", "300"));
    assertThat(section(empty, ADDITIONAL)).isEmpty();
    rig.tables.put(Name.of("earth."), Name.of("r.c.d.earth."), List.of());
    assertThat(section(rig.ask("x.c.d.earth.", "A"), ANSWER)).hasSize(1);
  }

  @Test
  void aChainCrossesZonesOnlyWithRd() {
    Message reply = rig.ask("moon.old.earth.", "A");
    assertThat(section(reply, ANSWER))
        .containsExactly(
            "old.earth. 600 IN DNAME earth.",
            "moon.old.earth. 600 IN CNAME moon.earth.",
            "moon.earth. 600 IN CNAME base.luna.",
            "base.luna. 600 IN A 10.0.1.1");
    assertThat(section(reply, ADDITIONAL)).containsExactly(EARTH_SOA, LUNA_SOA);
    Answer answer =
        Lookup.answer(rig.tables.snapshot(), Name.of("moon.old.earth."), Type.A, rig.now);
    assertThat(answer.records()).map(Rr::toString).isEqualTo(section(reply, ANSWER));
    assertThat(answer.zones()).map(Answer.Source::serial).containsExactly(7, 0);
    reply = rig.send(Rig.question("moon.earth.", "A", false), false);
    assertThat(section(reply, ANSWER)).hasSize(1);
    assertThat(section(reply, ADDITIONAL)).containsExactly(EARTH_SOA);
  }

  @Test
  void everyChainEnds() {
    assertThat(section(rig.ask("away.earth.", "A"), ANSWER)).hasSize(1);
    assertThat(section(rig.ask("loop.earth.", "A"), ANSWER)).hasSize(1);
    assertThat(section(rig.send(Rig.question("c1.earth.", "A", true), true), ANSWER))
        .hasSize(Walk.MAX_ALIASES);
    assertThat(rig.send(Rig.question("a.grow.earth.", "A", true), true).getRcode())
        .isEqualTo(Rcode.YXDOMAIN);
  }

  @Test
  void aDelegationGivesGlueAndItsParentAnswersForDs() {
    Message reply = rig.ask("x.sub.earth.", "DS");
    assertThat(reply.getHeader().getFlag(Flags.AA)).isFalse();
    assertThat(section(reply, AUTHORITY)).hasSize(2);
    assertThat(section(reply, ADDITIONAL))
        .containsExactly(
            "ns.sub.earth. 600 IN A 10.0.0.4", "www.earth. 600 IN A 10.0.0.1", EARTH_SOA);
    rig.zone("sub.earth.", 9, "x A 10.0.0.9");
    assertThat(section(rig.ask("x.sub.earth.", "A"), ANSWER)).hasSize(1);
    reply = rig.ask("sub.earth.", "DS");
    assertThat(section(reply, ANSWER)).hasSize(1);
    assertThat(section(reply, ADDITIONAL)).containsExactly(EARTH_SOA);
    rig.tables.installPartial(Name.of("earth."), Rig.INFO, Rig.HEAD);
    assertThat(rig.ask("sub.earth.", "DS")).isNull();
  }

  @Test
  void onlyGlueOutsideTheCutIsDroppedToFit() {
    rig.zone(
        "glue.", 1, "a NS x\nb NS x.b\n$GENERATE 1-40 x A 10.0.0.$\n$GENERATE 1-40 x.b A 10.0.0.$");
    assertThat(rig.ask("a.glue.", "A").getHeader().getFlag(Flags.TC)).isFalse();
    assertThat(rig.ask("b.glue.", "A").getHeader().getFlag(Flags.TC)).isTrue();
  }

  @Test
  void anyGivesOneSetOverUdpAndAllOverTcp() {
    assertThat(section(rig.ask("www.earth.", "ANY"), ANSWER)).hasSize(1);
    assertThat(section(rig.send(Rig.question("www.earth.", "ANY", true), true), ANSWER)).hasSize(3);
    assertThat(section(rig.send(Rig.question("earth.", "ANY", true), true), ANSWER))
        .hasSize(2)
        .contains(EARTH_SOA);
  }

  @Test
  void whatDoesNotFitIsTruncatedOrFails() {
    Message reply = rig.ask("many.earth.", "A");
    assertThat(reply.getHeader().getFlag(Flags.TC)).isTrue();
    assertThat(section(reply, ANSWER)).isEmpty();
    assertThat(section(edns("many.earth.", 0), ANSWER)).hasSize(40);
    String set =
        IntStream.range(0, 3000)
            .mapToObj(i -> "mx MX 1 h" + i + ".x\n")
            .collect(Collectors.joining());
    rig.zone("big.", 1, set + "$GENERATE 1-5000 a AAAA ::$");
    assertThat(section(rig.send(Rig.question("mx.big.", "MX", true), true), ANSWER))
        .hasSize(3000)
        .contains("mx.big. 600 IN MX 1 h2999.x.big.");
    assertThat(rig.send(Rig.question("a.big.", "AAAA", true), true).getRcode())
        .isEqualTo(Rcode.SERVFAIL);
  }

  @Test
  void zoneVersionIsSentOnlyWhenAsked() {
    EDNSOption ask = new GenericEDNSOption(19, new byte[0]);
    assertThat(edns("www.earth.", 0).getOPT().getOptions()).isEmpty();
    assertThat(edns("none.earth.", 0, ask).getOPT().getOptions())
        .containsExactly(new GenericEDNSOption(19, new byte[] {1, 0, 0, 0, 0, 7}));
    assertThat(edns("www.earth.", 0, ask, ask).getRcode()).isEqualTo(Rcode.FORMERR);
    assertThat(edns("www.earth.", 0, new GenericEDNSOption(19, new byte[1])).getRcode())
        .isEqualTo(Rcode.FORMERR);
    assertThat(edns("www.earth.", 1).getRcode()).isEqualTo(Rcode.BADVERS);
  }

  @Test
  void aStaleAnswerIsMarkedAndShortLived() {
    rig.now += Rig.STALE_AFTER_MS;
    assertThat(edns("www.earth.", 0).getOPT().getOptions()).isEmpty();
    rig.now += 2000;
    assertThat(edns("www.earth.", 0).getOPT().getOptions())
        .containsExactly(new ExtendedErrorCodeOption(3, "stale age=102s"));
    assertThat(edns("none.earth.", 0).getOPT().getOptions())
        .containsExactly(new ExtendedErrorCodeOption(19, "stale age=102s"));
    rig.tables.setInfo(Name.of("earth."), Rig.INFO.withConfirmedAt(ZoneInfo.WITH_ORIGIN));
    rig.tables.setConfirmedAt("earth", Zones.ALWAYS);
    rig.ask("www.earth.", "A");
    assertThat(rig.outcome).isEqualTo(Outcome.ANSWERED);
    Message reply = rig.ask("moon.earth.", "A");
    assertThat(rig.outcome).isEqualTo(Outcome.STALE);
    assertThat(section(reply, ANSWER)).hasSize(2).allMatch(text -> text.contains(" 30 IN "));
    assertThat(section(reply, ADDITIONAL)).contains("moon.earth. 0 IN TXT \"stale age=102s\"");
    for (String type : List.of("TXT", "ANY")) {
      assertThat(section(rig.ask("base.luna.", type), ADDITIONAL))
          .as("the mark is no answer to the question")
          .filteredOn(text -> text.contains("stale"))
          .containsExactly("invalid. 0 IN TXT \"stale age=102s\"");
    }
  }

  @Test
  void aPartialReplicaMissesUntilItHoldsTheName() {
    Name base = Name.of("base.luna.");
    rig.tables.installPartial(LUNA, Rig.INFO, Rig.HEAD);
    rig.tables.advance(LUNA, luna.soa(), Rig.HEAD);
    assertThat(rig.ask("moon.earth.", "A")).isNull();
    assertThat(rig.responder.missing()).isEqualTo(base);
    rig.responder.pending(rig.query, "abc", Expectation.of(86_400_000));
    assertThat(rig.reply().getRcode()).isEqualTo(Rcode.SERVFAIL);
    assertThat(section(rig.reply(), ADDITIONAL))
        .containsExactly(
            "moon.earth. 0 IN TXT \"pending ticket=abc expected=1970-01-02T00:00:00Z\"");
    assertThat(edns("moon.earth.", 0)).isNull();
    rig.responder.pending(rig.query, "abc", Expectation.NO_ROUTE);
    assertThat(rig.reply().getOPT().getOptions())
        .containsExactly(new ExtendedErrorCodeOption(22, "pending ticket=abc expected=unknown"));

    rig.tables.hold(LUNA, base, luna.verdict(base));
    assertThat(section(rig.ask("moon.earth.", "A"), ANSWER)).hasSize(2);
    assertThat(rig.used).containsExactly(base.hash());
    rig.tables.withhold(LUNA, Behind.FEED, true);
    assertThat(rig.ask("base.luna.", "A")).isNull();
  }

  @Test
  void aNameInNoZoneMissesOnlyUnderAnUnlistedClaim() {
    rig.tables.setClaims(
        List.of(
            new Claim(Name.of("far.earth."), "far", false),
            new Claim(Name.of("mars."), "mars", true)));
    assertThat(rig.ask("a.far.earth.", "A")).isNull();
    assertThat(rig.ask("a.mars.", "A").getRcode()).isEqualTo(Rcode.REFUSED);
    assertThat(rig.ask(".", "NS").getRcode()).isEqualTo(Rcode.REFUSED);
  }

  @Test
  void theRootCanBeAZone() {
    rig.load(". 5 SOA a. b. 1 1 1 1 1\n. NS a.\n* TXT x");
    assertThat(section(rig.ask(".", "NS"), ANSWER)).containsExactly(". 5 IN NS a.");
    assertThat(section(rig.ask(".", "DS"), AUTHORITY)).hasSize(1);
    assertThat(section(rig.ask("a.b.", "TXT"), ANSWER)).hasSize(1);
  }

  @Test
  void aChainIsCutOnlyAfterItsLastAllowedAlias() {
    StringBuilder chain = new StringBuilder("n33 A 10.0.0.1\n");
    for (int i = 0; i <= Walk.MAX_ALIASES; i++) {
      chain.append("n%d CNAME n%d\n".formatted(i, i + 1));
    }
    rig.zone("chain.", 1, chain.toString());
    var zones = rig.tables.snapshot();
    assertThat(Lookup.answer(zones, Name.of("n1.chain."), Type.A, rig.now).records())
        .hasSize(33)
        .last()
        .hasToString("n33.chain. 600 IN A 10.0.0.1");
    assertThat(Lookup.answer(zones, Name.of("n0.chain."), Type.A, rig.now).records()).hasSize(32);
  }

  private Message edns(String name, int version, EDNSOption... options) {
    Message question = Rig.question(name, "A", true);
    question.addRecord(new OPTRecord(4096, 0, version, 0, options), ADDITIONAL);
    return rig.send(question, false);
  }

  @Test
  void aDnameThatLeadsToItsOwnerIsGivenOnce() {
    assertThat(Rig.section(rig.ask("old.old.earth.", "DNAME"), ANSWER))
        .hasSize(2)
        .doesNotHaveDuplicates();
  }
}
