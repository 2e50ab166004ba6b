package interisland.node.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.base.store.RocksDisk;
import interisland.cluster.log.Member;
import interisland.dns.Name;
import interisland.federation.Federation;
import interisland.federation.Party;
import interisland.federation.trust.Curves;
import interisland.federation.trust.PartyKey;
import interisland.zone.file.ZoneFiles;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No leap breaks the signature of an SOA. */
class SignedSerialsTest {
  private static final Name EARTH = Name.of("earth.");
  private static final List<Member> VOTERS = List.of(new Member("earth-1", "127.0.0.1:1"));
  private static final String ZONE =
      "earth. 60 SOA ns a 7 1 1 1 1\n NS ns\n RRSIG SOA 13 1 60 9 1 1 earth. AQNR";

  @Test
  void aSignedZoneIsRebuiltOrRestoredOnlyAtItsOwnSerial(@TempDir Path folder) {
    try (RocksDisk old = new RocksDisk(folder.resolve("old"));
        RocksDisk fresh = new RocksDisk(folder.resolve("fresh"))) {
      assertThatThrownBy(() -> genesis(5).found(old, Curves.REAL, List.of()))
          .hasMessageContaining("earth. is signed");
      Path checkpoint = genesis(0).found(old, Curves.REAL, List.of());
      assertThat(
              new Restoration("earth", 2000, VOTERS, 0, Map.of())
                  .found(fresh, checkpoint, Curves.REAL)
                  .zones())
          .containsExactly(new Restoration.Renewed(EARTH, 7, 7));
    }
  }

  @Test
  void anEpochMayLieAheadOfTheTimeOfItsRestore(@TempDir Path folder) {
    try (RocksDisk old = new RocksDisk(folder.resolve("old"));
        RocksDisk fresh = new RocksDisk(folder.resolve("fresh"))) {
      Path checkpoint = genesis(0).found(old, Curves.REAL, List.of());
      Path ahead =
          new Restoration("earth", 2000, 9000, VOTERS, 5, Map.of(EARTH, 7))
              .found(fresh, checkpoint, Curves.REAL)
              .checkpoint();
      assertThatThrownBy(
              () ->
                  new Restoration("earth", 3000, VOTERS, 5, Map.of(EARTH, 7))
                      .found(old, ahead, Curves.REAL))
          .hasMessageContaining("--after-epoch 9000");
    }
  }

  private static Genesis genesis(int leap) {
    PartyKey key = PartyKey.generate(Curves.REAL, new Random(1));
    Party earth =
        new Party(
            "earth", 1, Party.Kind.ISLAND, List.of(EARTH), List.of(key.publicKey().text()), false);
    return new Genesis(
        "earth",
        1000,
        VOTERS,
        new Federation(List.of(earth), List.of(), Map.of()),
        List.of(key),
        List.of(new Genesis.OwnZone(ZoneFiles.parse(ZONE, "z"), 1000)),
        List.of(),
        new byte[32],
        1,
        List.of(),
        leap);
  }
}
