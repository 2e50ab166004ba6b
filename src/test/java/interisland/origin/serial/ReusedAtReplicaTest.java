package interisland.origin.serial;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import interisland.federation.Federation;
import interisland.origin.suffixes.OwnSuffixes;
import interisland.ticket.Island;
import interisland.zone.Head;
import interisland.zone.Zone;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The serials that a replica may have shown with other records. */
class ReusedAtReplicaTest {
  private static final String ZONE = "earth.";

  private final Island.World world = new Island.World();
  private final Island earth = new Island(world, "earth");
  private final Island mars = new Island(world, "mars");

  @BeforeEach
  void guard() {
    var state = mars.replica.state;
    var suffixes =
        new OwnSuffixes(
            state, mars.ledger, () -> new Federation(List.of(), List.of()), () -> false);
    state.add(new SerialGuard(state, mars.ledger, suffixes, _ -> false, _ -> {}));
  }

  /** It was at serial 5. Its zone begins again at 1, and a reply overtakes the new copy. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2, 7})
  void itsEarlierSerialsAreReusedWhicheverTheReplyHas(int editsBeforeReply) {
    earth.create(ZONE);
    edit(4);
    mars.copy(earth, ZONE);
    mars.replica.entry(() -> mars.ledger.remove(Name.of(ZONE)));

    earth.create(ZONE, "new.earth. 60 IN A 10.0.0.1");
    Zone added = earth.zone(ZONE);
    Head head = added.head();
    Head later = new Head(head.epoch(), 100, head.chain(), head.digest());
    Zone built = Island.build(ZONE, 1, "new.earth. 60 IN A 10.0.0.1");
    earth.replica.entry(() -> earth.ledger.install(built, added.info(), later));
    edit(editsBeforeReply);
    var _ = mars.ask("new.earth.");
    world.settle();
    assertThat(mars.records("new.earth.")).isNotEmpty();
    assertThat(mars.zone(ZONE).whole()).isFalse();

    var serials = new OwnSerials(mars.replica.state, mars.ledger);
    assertThat(IntStream.rangeClosed(1, 9).filter(each -> serials.isReused(Name.of(ZONE), each)))
        .containsExactly(1, 2, 3, 4, 5);
    if (editsBeforeReply < 5) {
      mars.copy(earth, ZONE);
      assertThat(serials.isReused(Name.of(ZONE), 5)).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aNewOriginsFirstSerialIsReusedOnlyIfItsRecordsDiffer(boolean differ) {
    Island luna = new Island(world, "luna");
    earth.create(ZONE, "www.earth. 60 IN A 10.0.0.1");
    luna.create(ZONE, "www.earth. 60 IN A 10.0.0." + (differ ? 2 : 1));
    mars.copy(earth, ZONE);

    mars.copy(luna, ZONE);

    assertThat(new OwnSerials(mars.replica.state, mars.ledger).isReused(Name.of(ZONE), 1))
        .isEqualTo(differ);
  }

  private void edit(int times) {
    IntStream.range(0, times).forEach(i -> earth.edit(ZONE, "+h" + i + ".earth. 60 A 10.0.0.2"));
  }
}
