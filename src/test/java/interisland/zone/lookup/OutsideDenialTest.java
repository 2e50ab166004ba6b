package interisland.zone.lookup;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.zone.Verdict;
import interisland.zone.file.RecordText;
import java.util.List;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.xbill.DNS.Message;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Section;
import org.xbill.DNS.Type;

/** A resolver's zone denies names in a form that a forwarder of any domain accepts. */
class OutsideDenialTest {
  private static final String SOA =
      " 60 IN SOA interisland.invalid. interisland.invalid. 7 1 1 1 60";

  @Test
  void aValidatorsQueryForADsSetThatWasNotFetchedIsRefusedWithoutEdns() {
    Rig rig = new Rig();
    Name name = Name.of("www.shop.com.");
    Rr types = Verdict.knownTypes(name, new TreeSet<>(List.of(Type.A)));
    rig.tables.installPartial(Name.ROOT, Rig.INFO, Rig.HEAD);
    rig.tables.advance(Name.ROOT, RecordText.parse("." + SOA), Rig.HEAD);
    rig.tables.hold(Name.ROOT, name, new Verdict(Verdict.Kind.EXISTS, List.of(types), List.of()));
    for (String type : List.of("DS", "LOC")) {
      Message reply = rig.send(ProofsTest.secure("www.shop.com.", type), false);
      assertThat(reply.getRcode()).isEqualTo(type.equals("DS") ? Rcode.REFUSED : Rcode.SERVFAIL);
      assertThat(reply.getOPT() == null).isEqualTo(type.equals("DS"));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "www.shop.com., AAAA, www.shop.com.",
    "none.shop.com., A, shop.com.",
    "lost.shop.com., A, shop.com.",
    "nowhere., A, .",
    "alias.shop.com., AAAA, www.shop.com.",
    "www.shop.com., SOA, shop.com.",
    "shop.com., ANY, com.",
    "www.shop.com., DS, shop.com."
  })
  void theSoaIsAsLowAsARealOneCouldBeAndNoCacheKeepsAFalseOne(
      String name, String type, String owner) {
    Rig rig = new Rig();
    rig.load(
        """
        $ORIGIN .
        .%s
        . 60 NS interisland.invalid.
        www.shop.com. 60 A 192.0.2.1
        alias.shop.com. 60 CNAME www.shop.com.
        lost.shop.com. 60 CNAME none.shop.com.
        """
            .formatted(SOA));
    Message reply = rig.send(ProofsTest.secure(name, type), false);
    boolean atApex = owner.equals(".");
    assertThat(Rig.section(reply, Section.AUTHORITY))
        .containsExactly(owner + (atApex ? SOA : SOA.replace("60 IN", "0 IN")));
    assertThat(Rig.section(reply, Section.ADDITIONAL))
        .isEqualTo(atApex ? List.of() : List.of("." + SOA));
    assertThat(Rig.section(rig.ask(name, type), Section.AUTHORITY))
        .as("without DO, as through dnsmasq")
        .containsExactly("." + (atApex ? SOA : SOA.replace("60 IN", "0 IN")));
  }
}
