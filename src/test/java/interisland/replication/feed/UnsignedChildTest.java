package interisland.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.KnownBug;
import interisland.dns.Name;
import interisland.replication.partial.MockSigner;
import interisland.zone.Zone;
import interisland.zone.ZoneBuilder;
import interisland.zone.file.RecordText;
import interisland.zone.lookup.Answer.Status;
import interisland.zone.lookup.Lookup;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Type;

/** Mars holds an unsigned zone whole, and nothing of the signed zone above it. */
class UnsignedChildTest {
  private static final String LAB = "lab.earth.";

  @Test
  @KnownBug("unsigned-child-lacks-its-cut")
  void aValidatorCanTellThatItIsUnsigned() {
    Archipelago sea = new Archipelago("earth-mars");
    Asker earth = new Asker(sea, "earth");
    Asker mars = new Asker(sea, "mars", LAB);
    String cut = LAB + " 60 IN NS ns.test.";
    Zone plain = interisland.ticket.Island.build("earth.", 50, cut);
    ZoneBuilder signed = new ZoneBuilder(plain.apex());
    Archipelago.records(plain).forEach(signed::add);
    MockSigner.NSEC.sign(plain.apex(), List.of(RecordText.parse(cut)), 50).forEach(signed::add);
    earth.island.replica.entry(() -> earth.island.install(signed.finish()));
    earth.add(LAB, List.of("www." + LAB));
    sea.awaitEqual(LAB, earth.island, mars.island);
    sea.run(130_000);

    assertThat(Lookup.answer(mars.island.zones(), Name.of(LAB), Type.DS, sea.now()).status())
        .as("unsigned-child-lacks-its-cut")
        .isEqualTo(Status.NODATA);
  }
}
