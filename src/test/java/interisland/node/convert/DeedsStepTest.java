package interisland.node.convert;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.base.codec.Cbor;
import interisland.base.store.Keyspace;
import interisland.dns.Name;
import interisland.dns.ZonePattern;
import interisland.federation.Deed;
import interisland.node.gateway.Island;
import interisland.replication.feed.model.FeedCommand;
import interisland.zone.lookup.Answer.Status;
import interisland.zone.lookup.Lookup;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.xbill.DNS.Type;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

class DeedsStepTest {
  private static final Name MOVED = Name.of("moved.earth.");
  private static final Name LEAVING = Name.of("leaving.earth.");
  private static final Name VAULT = Name.of("vault.earth.");
  private static final byte[] SETTINGS = Keyspace.FEED.key(0).toBytes();

  @TempDir Path folder;

  @Test
  void everyIslandAgreesOnTheHoldersAndMissesTheZoneThatIsOnItsWay() throws IOException {
    for (String name : RichSample.ISLANDS) {
      try (Converted made = Converted.of(name, folder)) {
        assertThat(made.island().directory().federation().deeds().all())
            .contains(Deed.first(MOVED, "luna"), Deed.first(LEAVING, "luna"));
        assertThat(status(made, LEAVING)).as(name).isEqualTo(Status.MISS);
      }
    }
  }

  @Test
  void theOldOriginKeepsThatZoneUnserved() throws IOException {
    try (Converted made = Converted.of("earth", folder)) {
      assertThat(made.island().suffixes().outdatedZones()).containsExactly(LEAVING);
      assertThat(made.zones().get(LEAVING).size()).isPositive();
      assertThat(made.island().suffixes().closed()).isEmpty();
    }
  }

  @Test
  void onlyAForcedOrderRemovesItAsNoDeedHasCheckedTheNewOriginsFile() throws IOException {
    try (Converted made = Converted.of("earth", folder)) {
      assertThatThrownBy(() -> made.island().feeds().apply(new FeedCommand.Release(LEAVING)))
          .hasMessageContaining("--force");
    }
  }

  @Test
  void theNewOriginTakesAnyFileForItAndKeepsWhatHasArrived() throws IOException {
    try (Converted made = Converted.of("luna", folder)) {
      Island luna = made.island();
      assertThat(luna.feeds().isAwaited(LEAVING)).isTrue();
      assertThat(luna.feeds().isPromised(LEAVING, new byte[32], false)).isFalse();
      assertThat(status(made, MOVED)).isEqualTo(Status.OK);
      assertThat(luna.feeds().isHidden(VAULT)).isTrue();
      assertThat(luna.suffixes().closed()).isEmpty();
    }
  }

  @Test
  void aSuffixWhoseEarlierIslandHadNotAnsweredIsClosed() throws IOException {
    try (Converted made = Converted.of("luna", folder)) {
      convertAgain(
          made,
          old ->
              old.putArray("doubts")
                  .addObject()
                  .put("suffix", MOVED.wire())
                  .put("island", "earth"));
      assertThat(made.island().suffixes().closed()).containsExactly(MOVED);
    }
  }

  @Test
  void aZoneThatWasHiddenWithoutAPatternGetsOneOrItsSuffixIsClosed() throws IOException {
    Name beyond = Name.of("a." + MOVED);
    try (Converted made = Converted.of("luna", folder)) {
      convertAgain(made, old -> old.putArray("hiddenBeyond").add(beyond.wire()));
      assertThat(made.island().feeds().status().hidden()).contains(new ZonePattern(beyond));
      assertThat(made.island().suffixes().closed()).isEmpty();

      convertAgain(
          made,
          old -> {
            ArrayNode apexes = old.putArray("hiddenBeyond");
            IntStream.range(0, 1000).forEach(i -> apexes.add(Name.of(i + "." + MOVED).wire()));
          });
      assertThat(made.island().suffixes().closed()).containsExactly(MOVED);
    }
  }

  /** Runs this step once more, after adding to the old settings what the sample lacks. */
  private static void convertAgain(Converted made, Consumer<ObjectNode> edit) {
    ObjectNode old = Format4.tree(requireNonNull(made.old().store().get(SETTINGS)));
    edit.accept(old);
    made.old().store().put(SETTINGS, Cbor.encode(old));
    DeedsStep step = new DeedsStep();
    step.rewrite(made.old(), new Conversion(made.store(), made.island().state().zones()));
    made.island().feeds().reload();
    step.amend(made.old(), made.island());
  }

  private static Status status(Converted made, Name apex) {
    return Lookup.answer(made.zones(), apex, Type.SOA, made.old().time()).status();
  }
}
