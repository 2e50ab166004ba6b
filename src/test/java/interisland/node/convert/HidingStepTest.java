package interisland.node.convert;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.codec.Cbor;
import interisland.base.store.Keyspace;
import interisland.base.store.Store;
import interisland.dns.Name;
import interisland.dns.ZonePattern;
import interisland.origin.suffixes.OwnSuffixes;
import interisland.zone.ZoneInfo;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.node.ObjectNode;

class HidingStepTest {
  private static final Name CERES = Name.of("ceres.");

  @TempDir Path folder;

  @Test
  void theNotesGoAndThePatternsStay() throws IOException {
    try (Converted made = Converted.of("earth", folder)) {
      assertThat(feed(made.old().store(), "earth").has("note")).isTrue();
      assertThat(feed(made.store(), "earth").has("note")).isFalse();
      assertThat(made.island().feeds().status().hidden()).contains(ZonePattern.of("secret.earth."));
      assertThat(made.island().suffixes().wasRestored()).isFalse();
      assertThat(made.island().suffixes().isClosed(Name.of("earth."))).isFalse();
    }
  }

  @Test
  void anIslandThatWasRestoredAndHeardGoesOnPublishing() throws IOException {
    try (Converted made = Converted.of("ceres", folder)) {
      OwnSuffixes suffixes = made.island().suffixes();
      assertThat(suffixes.wasRestored()).isTrue();
      assertThat(suffixes.isClosed(CERES) || suffixes.isSilent()).isFalse();
    }
  }

  @Test
  void oneThatStillWaitedForANoteServesWithItsSuffixesClosed() throws IOException {
    try (Converted made = Converted.of("ceres", folder)) {
      Store old = made.old().store();
      ObjectNode own = feed(old, "ceres").put("inDoubt", true);
      own.putArray("witnesses").add("earth");
      old.put(feedKey("ceres"), Cbor.encode(own));

      OwnSuffixes suffixes = convertAgain(made);

      assertThat(suffixes.closed()).containsExactly(CERES);
      assertThat(suffixes.isSilent()).isTrue();
      assertThat(suffixes.bars(CERES)).isFalse();
      suffixes.open(CERES);
      assertThat(suffixes.isClosed(CERES) || suffixes.isSilent()).isFalse();
    }
  }

  @Test
  void aZoneThatMovedAwayBeforeARestoreIsOutdated() throws IOException {
    try (Converted made = Converted.of("ceres", folder)) {
      made.old().store().put(Keyspace.SHOWN.key(5).raw(CERES.wire()).toBytes(), new byte[0]);
      made.island().state().zones().setInfo(CERES, info(made).withWithheld(true));

      assertThat(convertAgain(made).isOutdated(CERES)).isTrue();
      assertThat(info(made).barred()).isTrue();
      assertThat(info(made).behind()).isFalse();
    }
  }

  /** Runs this step once more, after a test has added rows that the sample lacks. */
  private static OwnSuffixes convertAgain(Converted made) {
    HidingStep step = new HidingStep();
    step.rewrite(made.old(), new Conversion(made.store(), made.island().state().zones()));
    made.island().suffixes().reload();
    step.amend(made.old(), made.island());
    return made.island().suffixes();
  }

  private static ZoneInfo info(Converted made) {
    return requireNonNull(made.zones().get(CERES)).info();
  }

  private static ObjectNode feed(Store store, String origin) {
    return Format4.tree(requireNonNull(store.get(feedKey(origin))));
  }

  private static byte[] feedKey(String origin) {
    return Keyspace.FEED.key(1).text(origin).toBytes();
  }
}
