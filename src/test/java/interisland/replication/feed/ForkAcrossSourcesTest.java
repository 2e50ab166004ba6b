package interisland.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dtn.stream.Transport;
import interisland.replication.feed.Archipelago.Island;
import interisland.replication.partial.Partials;
import interisland.replication.partial.wire.PartialCommand;
import interisland.zone.file.RecordText;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Type;

/** Earth may resume from a snapshot of its memory, just before Ceres turns from it to a hub. */
class ForkAcrossSourcesTest {
  private static final String SAVED = "host1.earth. 60 IN TXT saved";

  private final Archipelago sea = new Archipelago("earth-hub", "hub-ceres");
  private final Island earth = sea.found("earth");
  private final Island hub = sea.found("hub");
  private final Island ceres = sea.found("ceres");
  private final Partials partials = ceres.addPartials();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void namesOfALostBranchAreKeptAndRaiseTheAlarm(boolean goesBack, @TempDir Path folder) {
    var _ = earth.addPartials();
    var _ = hub.addPartials();
    earth.edit("earth"); // begins the run that both branches share
    // Ceres learns that both islands can be its source, while its hub gets no name.
    ceres.order(new PartialCommand.Follow("earth"));
    ask("hub");
    ask("earth");
    ceres.replica.entry(() -> partials.want(Name.of("host1.earth."), Type.A, false));
    sea.run(70_000);
    Runnable rollBack = earth.copyMemory(folder);
    earth.change("earth.", List.of(), SAVED);
    sea.run(1000);
    Rr saved = RecordText.parse(SAVED);
    assertThat(ceres.zone("earth.").verdict(saved.owner()).records()).contains(saved);

    sea.network.lost =
        sent ->
            sent.from().equals("earth")
                && sent.to().equals("ceres")
                && sent.channel() == Transport.Channel.REPLY;
    if (goesBack) {
      rollBack.run();
    }
    earth.edit("earth", 3, 1, 2);
    ask("hub");

    assertThat(ceres.alarms().stream().anyMatch(alarm -> alarm.startsWith("forked-history")))
        .isEqualTo(goesBack);
    assertThat(ceres.discarded("earth").contains(saved)).isEqualTo(goesBack);
  }

  private void ask(String source) {
    partials.sources().trust(source.equals("hub") ? Set.of(source) : Set.of());
    assertThat(
            sea.scheduler.runUntil(
                () -> source.equals(partials.sourceOfEach().get("earth")), 70_000))
        .isTrue();
    sea.run(70_000);
  }
}
