package interisland.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.KnownBug;
import interisland.replication.feed.Archipelago.Island;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Earth is restored from a backup that it made while Luna was cut off. */
class AdoptionLossTest {
  private final Archipelago sea = new Archipelago("earth-luna");
  private Island earth;
  private Island luna;

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5})
  void aBackupOfAnotherHistoryVouchesForNothing(int transactionsInTheBackup) {
    start();
    luna.edit("earth", 3, 1, 1);
    earth.edit("earth", transactionsInTheBackup, 1, 1);

    AdoptionLoss loss = restore();

    assertThat(loss.intact()).isZero();
    assertThat(loss.zones())
        .singleElement()
        .extracting(AdoptionLoss.Item::lostTransactions)
        .isNull();
  }

  @Test
  void aReplicaThatIsBehindTheBackupLosesNothing() {
    start();
    earth.edit("earth", 5, 1, 1);

    assertThat(restore().intact()).isOne();
  }

  @Test
  @KnownBug("refetched-transaction-is-listed-as-lost")
  void aTransactionThatTheOriginHasAgainIsNotLost() {
    start();
    String change = "again.earth. 60 IN A 10.0.0.1";
    luna.change("earth", List.of(), change);
    earth.restore();
    earth.change("earth", List.of(), change);
    sea.network.open = (_, _) -> true;
    sea.run(70_000);

    AdoptionLoss loss = luna.feeds.adoptionLoss("earth");

    assertThat(loss.intact() + loss.replaced()).isOne();
    assertThat(loss.zones()).as("refetched-transaction-is-listed-as-lost").isEmpty();
  }

  private void start() {
    earth = sea.found("earth");
    luna = sea.found("luna", "earth.");
    sea.awaitEqual("earth", earth, luna);
    earth.edit("earth", 2, 1, 1);
    sea.awaitEqual("earth", earth, luna);
    sea.run(10_000);
    sea.network.open = (_, _) -> false;
  }

  private AdoptionLoss restore() {
    earth.restore();
    sea.network.open = (_, _) -> true;
    sea.run(70_000);
    luna.restart();
    return luna.feeds.adoptionLoss("earth");
  }
}
