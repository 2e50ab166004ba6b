package interisland.zone.lookup;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import interisland.zone.Claim;
import interisland.zone.file.RecordText;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Section;
import org.xbill.DNS.Type;

class LocalZonesTest {
  private static final Claim ALL = new Claim(Name.ROOT, "earth", true);

  private final Rig rig = new Rig();

  LocalZonesTest() {
    rig.tables.setClaims(List.of(ALL));
    rig.tables.setConfirmedAt("earth", Rig.NOW);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "printer.local.",
        "x.wpad.",
        "abc.onion.",
        "nas.home.arpa.",
        "db.internal.",
        "4.3.2.10.in-addr.arpa.",
        "4.3.31.172.in-addr.arpa.",
        "4.3.168.192.in-addr.arpa.",
        "4.3.64.100.in-addr.arpa.",
        "1.0.0.d.f.ip6.arpa.",
        "1.0.8.e.f.ip6.arpa."
      })
  void aPrivateNameIsDeniedHereWithOrWithoutARootZone(String name) {
    assertThat(rig.ask(name, "PTR").getRcode()).isEqualTo(Rcode.NXDOMAIN);
    rig.tables.installPartial(Name.ROOT, Rig.INFO, Rig.HEAD);
    assertThat(rig.ask(name, "PTR").getRcode()).isEqualTo(Rcode.NXDOMAIN);
    Answer answer = Lookup.answer(rig.tables.snapshot(), Name.of(name), Type.A, Rig.NOW);
    assertThat(answer.isAbsentAbroad("mars") || answer.stale()).isFalse();
  }

  private Answer lookUp(String name, int type, long afterMs) {
    return Lookup.answer(rig.tables.snapshot(), Name.of(name), type, Rig.NOW + afterMs);
  }

  @Test
  void aDenialIsAsOldAsTheListThatWouldHaveNamedIt() {
    rig.tables.installPartial(Name.ROOT, Rig.INFO.withConfirmedAt(0), Rig.HEAD);
    assertThat(lookUp("printer.internal.", Type.A, Rig.STALE_AFTER_MS).stale()).isFalse();

    long late = Rig.STALE_AFTER_MS + 1;
    for (String name : List.of("printer.internal.", "internal.", "1.0.0.10.in-addr.arpa.")) {
      Answer answer = lookUp(name, Type.A, late);
      assertThat(answer.stale()).as(name).isTrue();
      assertThat(answer.zones().getFirst().ageMs()).isEqualTo(late);
      assertThat(answer.authority().getFirst().ttl()).isEqualTo(Walk.STALE_TTL);
    }
    assertThat(lookUp("localhost.", Type.A, late).stale()).isFalse();
    assertThat(lookUp("localhost.", Type.MX, late).stale()).isFalse();
  }

  @Test
  void oneUnderAResolversZoneHasNoAge() {
    rig.tables.installPartial(Name.ROOT, Rig.INFO, Rig.HEAD);
    String soa = ". 60 IN SOA %1$s %1$s 6 1 1 1 60".formatted(Delegations.RESOLVER_SERVER);
    rig.tables.advance(Name.ROOT, RecordText.parse(soa), Rig.HEAD);

    assertThat(lookUp("printer.internal.", Type.A, 2 * Rig.STALE_AFTER_MS).stale()).isFalse();
  }

  @Test
  void loopbackHasItsAddressesAndItsName() {
    assertThat(Rig.section(rig.ask("app.localhost.", "A"), Section.ANSWER))
        .containsExactly("app.localhost. 300 IN A 127.0.0.1");
    assertThat(Rig.section(rig.ask("1.0.0.127.in-addr.arpa.", "PTR"), Section.ANSWER))
        .containsExactly("1.0.0.127.in-addr.arpa. 300 IN PTR localhost.");
    assertThat(rig.ask("localhost.", "AAAA").getSection(Section.ANSWER)).hasSize(1);
    assertThat(rig.ask("wpad.", "A").getSection(Section.ANSWER)).isEmpty();
  }

  @Test
  void publicNamesAndThoseThatAnIslandHasByNameAreMisses() {
    rig.tables.setClaims(
        List.of(
            new Claim(Name.ROOT, "earth", false),
            new Claim(Name.of("1.10.in-addr.arpa."), "luna", false)));
    rig.tables.installPartial(Name.of("home.arpa."), Rig.INFO, Rig.HEAD);
    assertThat(
            List.of(
                "1.2.32.172.in-addr.arpa.", "local.org.", "3.2.1.10.in-addr.arpa.", "x.home.arpa."))
        .allMatch(name -> rig.ask(name, "PTR") == null);
  }

  @Test
  void underARootWhoseListHasNotComeAPrivateNameMissesAndLoopbackAnswers() {
    rig.tables.setClaims(List.of(new Claim(Name.ROOT, "earth", false)));

    assertThat(rig.ask("printer.local.", "A")).isNull();
    rig.tables.installPartial(Name.ROOT, Rig.INFO, Rig.HEAD);
    assertThat(rig.ask("printer.local.", "A")).isNull();
    assertThat(List.of("localhost.", "app.localhost."))
        .allMatch(name -> rig.ask(name, "A").getSection(Section.ANSWER).size() == 1);
  }
}
