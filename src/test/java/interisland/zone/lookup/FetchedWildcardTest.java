package interisland.zone.lookup;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import interisland.zone.Zone;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Message;
import org.xbill.DNS.Rcode;

/** A search domain is fetched name by name, and its origin marks the answers of a wildcard. */
class FetchedWildcardTest {
  @Test
  void aFetchedNameIsWithheldOnlyAfterAFailure() throws IOException {
    Zone zone = new Rig().zone("luna.", 1, "* 60 A 10.0.0.99");
    Name searched = Name.of("mail.earth.luna.");
    Rig site = new Rig();
    site.tables.installPartial(zone.apex(), Rig.INFO, Rig.HEAD);
    site.tables.advance(zone.apex(), zone.soa(), Rig.HEAD);
    site.tables.hold(zone.apex(), searched, ProvedVerdicts.of(zone, searched));
    byte[] question = Rig.question(searched.toString(), "A", true).toWire();

    for (boolean failed : new boolean[] {false, true}) {
      Responder responder = new Responder(_ -> {}, _ -> failed);
      Query query = new Query();
      query.parse(question, 0, question.length, false);
      responder.respond(site.tables.snapshot(), query, 0);
      assertThat(new Message(responder.toBytes()).getRcode())
          .isEqualTo(failed ? Rcode.SERVFAIL : Rcode.NOERROR);
    }
  }
}
