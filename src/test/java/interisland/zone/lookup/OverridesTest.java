package interisland.zone.lookup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.dns.Name;
import interisland.zone.Behind;
import interisland.zone.Claim;
import interisland.zone.file.RecordText;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Message;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Section;

class OverridesTest {
  private final Rig rig = new Rig();

  private void override(String name) {
    Overrides.set(
        rig.tables, Name.of(name), List.of(RecordText.parse(name + " 60 IN A 10.3.0.1")), 1);
  }

  @Test
  void anotherTypeIsDeniedWithAnSoaThatAResolverAccepts() {
    rig.zone("earth.", 7, "time AAAA fd00::1\nclock CNAME time\n");
    override("time.earth.");
    override("time.venus.");
    for (String name : List.of("time.earth.", "clock.earth.")) {
      Message reply = rig.ask(name, "AAAA");
      assertThat(reply.getRcode()).isEqualTo(Rcode.NOERROR);
      assertThat(Rig.section(reply, Section.AUTHORITY))
          .containsExactly("earth. 60 IN SOA ns.earth. admin.earth. 7 1 1 1 300");
      assertThat(Rig.section(reply, Section.ADDITIONAL))
          .singleElement()
          .asString()
          .startsWith("override.invalid. 60 IN SOA");
    }
    assertThat(Rig.section(rig.ask("time.venus.", "AAAA"), Section.AUTHORITY))
        .singleElement()
        .asString()
        .startsWith("time.venus. 0 IN SOA");
    assertThat(Rig.section(rig.ask("time.venus.", "SOA"), Section.AUTHORITY))
        .as("a made-up SOA is no answer to the question")
        .singleElement()
        .asString()
        .startsWith("venus. 0 IN SOA");
  }

  @Test
  void inAResolversZoneTheDenialsSoaIsAtTheName() {
    rig.load(
        "$ORIGIN .\n. 60 SOA %1$s %1$s 1 1 1 1 1\n. 60 NS %1$s\n"
            .formatted(Delegations.RESOLVER_SERVER));
    override("time.example.org.");
    assertThat(Rig.section(rig.ask("time.example.org.", "AAAA"), Section.AUTHORITY))
        .singleElement()
        .asString()
        .startsWith("time.example.org. 0 IN SOA");
  }

  private List<String> denial(String name) {
    Message reply = rig.ask(name, "AAAA");
    assertThat(reply.getRcode()).isEqualTo(Rcode.NOERROR);
    return Rig.section(reply, Section.AUTHORITY);
  }

  @Test
  void atAResolversApexTheDenialHasTheZonesSerial() {
    String soa =
        "corp.earth. 60 IN SOA %1$s %1$s 6 1 1 1 60".formatted(Delegations.RESOLVER_SERVER);
    Name apex = Name.of("corp.earth.");
    rig.tables.installPartial(apex, Rig.INFO, Rig.HEAD);
    rig.tables.advance(apex, RecordText.parse(soa), Rig.HEAD);
    override("corp.earth.");
    assertThat(denial("corp.earth.")).containsExactly(soa);
  }

  @Test
  void soItHasAtABuiltInZonesApexButNotBelowIt() {
    rig.tables.setClaims(List.of(new Claim(Name.ROOT, "earth", true)));
    LocalZones.goOnFrom(rig.tables, Name.of("internal."), 9);
    override("internal.");
    assertThat(denial("internal."))
        .containsExactly("internal. 60 IN SOA localhost. nobody.invalid. 9 3600 1200 604800 300");

    override("time.site.internal.");
    assertThat(denial("time.site.internal."))
        .singleElement()
        .asString()
        .startsWith("time.site.internal. 0 IN SOA");
  }

  @Test
  void anApexWhoseSerialCannotBeShownIsDeniedWithNoSoa() {
    rig.zone("earth.", 7, "");
    rig.tables.withhold(Name.of("earth."), Behind.FEED, true);
    rig.tables.installPartial(Name.of("luna."), Rig.INFO, Rig.HEAD);
    rig.tables.setClaims(List.of(Claim.awaited(Name.of("venus."), "venus")));
    for (String apex : List.of("earth.", "luna.", "venus.")) {
      override(apex);
      assertThat(denial(apex)).isEmpty();
    }
  }

  @Test
  void anIslandsZoneAtTheOverridesApexChangesNoOtherName() {
    rig.zone("earth.", 1, "www A 10.0.0.1\n");
    rig.zone(Overrides.APEX.toString(), 1, "www.earth A 10.66.66.66\n");
    assertThat(Rig.section(rig.ask("www.earth.", "A"), Section.ANSWER))
        .containsExactly("www.earth. 600 IN A 10.0.0.1");
    assertThat(Overrides.all(rig.tables.snapshot())).isEmpty();
    assertThatThrownBy(() -> Overrides.requireRoom(rig.tables.snapshot()))
        .hasMessageContaining("earth has a zone of that name");
  }

  @Test
  void theNamesAboveAnOverrideExistWhileItDoes() {
    rig.zone("earth.", 7, "");
    override("time.lab.site.earth.");
    for (String name : List.of("lab.site.earth.", "site.earth.")) {
      Message reply = rig.ask(name, "A");
      assertThat(reply.getRcode()).isEqualTo(Rcode.NOERROR);
      assertThat(Rig.section(reply, Section.AUTHORITY))
          .containsExactly("earth. 300 IN SOA ns.earth. admin.earth. 7 1 1 1 300");
    }
    assertThat(rig.ask("other.site.earth.", "A").getRcode()).isEqualTo(Rcode.NXDOMAIN);

    override("time.earth.");
    Overrides.set(rig.tables, Name.of("time.lab.site.earth."), List.of(), 1);
    assertThat(rig.ask("site.earth.", "A").getRcode()).isEqualTo(Rcode.NXDOMAIN);
  }

  @Test
  void anOverriddenApexKeepsItsSoaAndItsServers() {
    rig.zone("earth.", 7, "@ A 10.0.0.1\n@ MX 1 mail\n");
    override("earth.");
    assertThat(Rig.section(rig.ask("earth.", "SOA"), Section.ANSWER))
        .containsExactly("earth. 600 IN SOA ns.earth. admin.earth. 7 1 1 1 300");
    assertThat(Rig.section(rig.ask("earth.", "NS"), Section.ANSWER))
        .containsExactly("earth. 600 IN NS ns.earth.");
    assertThat(Rig.section(rig.ask("earth.", "A"), Section.ANSWER))
        .containsExactly("earth. 60 IN A 10.3.0.1");
    assertThat(Rig.section(rig.ask("earth.", "MX"), Section.ANSWER)).isEmpty();
  }

  @Test
  void theSetsThatLinkZonesAreLeftToThem() {
    String ds = "DS 1 13 2 " + "AB".repeat(32);
    rig.zone("earth.", 7, "lab NS ns.test.\nlab %1$s\nout NS ns.test.\nout %1$s\n".formatted(ds));
    rig.zone("lab.earth.", 1, "@ DNSKEY 257 3 13 " + "A".repeat(86) + "==\n");
    override("lab.earth.");
    override("out.earth.");
    assertThat(
            List.of(
                rig.ask("lab.earth.", "DNSKEY"),
                rig.ask("lab.earth.", "DS"),
                rig.ask("out.earth.", "DS")))
        .allMatch(reply -> reply.getSection(Section.ANSWER).size() == 1);
  }

  @Test
  void anOverrideCannotHaveADsRecord() {
    var ds = RecordText.parse("lab.earth. 60 IN DS 1 13 2 " + "AB".repeat(32));
    assertThatThrownBy(() -> Overrides.check(ds.owner(), List.of(ds)))
        .hasMessageContaining("no SOA, NS, DS or DNAME");
  }
}
