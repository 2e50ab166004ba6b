package interisland.zone.lookup;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.xbill.DNS.Message;
import org.xbill.DNS.Section;

/** A resolver's zone denies names in a form that a forwarder of any domain accepts. */
class OutsideDenialTest {
  private static final String SOA =
      " 60 IN SOA interisland.invalid. interisland.invalid. 7 1 1 1 60";

  @ParameterizedTest
  @CsvSource({
    "www.shop.com., AAAA, www.shop.com.",
    "none.shop.com., A, none.shop.com.",
    "alias.shop.com., AAAA, www.shop.com.",
    "www.shop.com., DS, shop.com."
  })
  void theSoaIsAtTheDeniedNameAndTheZoneIsStillStated(String name, String type, String owner) {
    Rig rig = new Rig();
    rig.load(
        """
        $ORIGIN .
        .%s
        . 60 NS interisland.invalid.
        www.shop.com. 60 A 192.0.2.1
        alias.shop.com. 60 CNAME www.shop.com.
        """
            .formatted(SOA));
    Message reply = rig.ask(name, type);
    assertThat(Rig.section(reply, Section.AUTHORITY)).containsExactly(owner + SOA);
    assertThat(Rig.section(reply, Section.ADDITIONAL)).containsExactly("." + SOA);
  }
}
