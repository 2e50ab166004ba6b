package interisland.origin.zones;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.base.time.Scheduler;
import interisland.cluster.state.LocalReplica;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.federation.Federation;
import interisland.federation.Party;
import interisland.zone.Zone;
import interisland.zone.ZoneBuilder;
import interisland.zone.ZoneTables;
import interisland.zone.delta.CopyCodec;
import interisland.zone.file.RecordText;
import interisland.zone.journal.Ledger;
import interisland.zone.journal.StoredLedger;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Type;

class BackgroundUploadTest {
  private static final Name EARTH = Name.of("earth.");
  private static final int NAMES = 70_000;
  private static final List<byte[]> PARTS = parts();

  private static final class Node {
    final ZoneTables tables = new ZoneTables();
    final LocalReplica replica = new LocalReplica("earth", tables, new Scheduler(), () -> 5);
    final Federation federation =
        new Federation(
            List.of(new Party("earth", 1, Party.Kind.ISLAND, List.of(EARTH), List.of())),
            List.of());
    final OwnZones zones =
        replica.state.add(
            new OwnZones(
                replica.state,
                new StoredLedger(replica.state.store(), tables),
                () -> federation,
                _ -> {},
                _ -> false));

    int give(OwnZoneCommand command) {
      return replica.await(replica.state.propose(command));
    }

    Zone zone() {
      return tables.snapshot().get(EARTH);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 0, 1, 2})
  void itGivesTheZoneThatAddsDoWhereverTheNodeRestarts(int restartAfter) {
    Node old = new Node();
    Node node = new Node();
    assertThat(PARTS).hasSize(3);
    // The second time, the serial must be raised.
    for (int serial = 1; serial <= 2; serial++) {
      for (int index = 0; index < 3; index++) {
        old.give(
            new OwnZoneCommand.Add(EARTH, 7, index, PARTS.get(index), index == 2, 1000, false));
        node.give(new OwnZoneCommand.Part(EARTH, 7, index, PARTS.get(index), index == 2, false));
        if (index == restartAfter) {
          node.zones.reload();
        }
      }
      var _ = node.replica.await(node.zones.built(EARTH));
      assertThat(node.zone()).isNull();
      assertThat(node.give(new OwnZoneCommand.Install(EARTH, 7, 3, 1000, false, null)))
          .isEqualTo(serial);
      assertThat(node.zone().size()).isEqualTo(NAMES + 1);
      assertThat(node.zone().head()).isEqualTo(old.zone().head());
      List.of(old, node).forEach(each -> each.give(new OwnZoneCommand.Remove(EARTH)));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 0, 2})
  void aLoneGatewayInstallsTheZoneThatItCheckedUnlessItRestarts(int restartAfter) {
    Node node = lone();
    for (int serial = 1; serial <= 2; serial++) {
      Zone checked = zone(0).finishForReading();
      try (Uploads.Proposal proposal = node.zones.propose(checked)) {
        int count = 0;
        for (Iterator<byte[]> parts = proposal.parts(); parts.hasNext(); count++) {
          node.give(
              new OwnZoneCommand.Part(EARTH, 7, count, parts.next(), !parts.hasNext(), false));
          if (count == restartAfter) {
            node.zones.reload();
          }
        }
        node.give(new OwnZoneCommand.Install(EARTH, 7, count, 1000, false, null));
      }

      byte[] digest = Ledger.Copy.of(checked).withSerial(serial).digest();
      assertThat(node.zone().head().digest()).isEqualTo(digest);
      assertThat(Ledger.Copy.of(node.zone()).digest()).isEqualTo(digest);
      assertThat(ZoneBuilder.forServing(checked)).as("its builder is used up").isSameAs(checked);
      node.give(new OwnZoneCommand.Remove(EARTH));
    }
  }

  @Test
  void butNotIfTheLogBringsAnotherUpload() {
    Node node = lone();
    try (Uploads.Proposal proposal = node.zones.propose(zone(1).finishForReading())) {
      int count = 0;
      for (Iterator<byte[]> parts = proposal.parts(); parts.hasNext(); count++) {
        node.give(new OwnZoneCommand.Part(EARTH, 7, count, parts.next(), !parts.hasNext(), false));
      }
      for (int index = 0; index < 3; index++) {
        node.give(new OwnZoneCommand.Part(EARTH, 8, index, PARTS.get(index), index == 2, false));
      }
      node.give(new OwnZoneCommand.Install(EARTH, 8, 3, 1000, false, null));
    }

    assertThat(Ledger.Copy.of(node.zone()).digest())
        .isEqualTo(Ledger.Copy.of(zone(0).finish()).digest());
  }

  @Test
  void anInstallNeedsItsOwnUpload() {
    Node node = new Node();
    node.give(new OwnZoneCommand.Part(EARTH, 7, 0, PARTS.getFirst(), true, false));
    node.give(new OwnZoneCommand.Part(EARTH, 8, 0, PARTS.getFirst(), false, false));
    assertThatThrownBy(() -> node.give(new OwnZoneCommand.Install(EARTH, 7, 1, 1000, false, null)))
        .hasMessageContaining("another has begun");
  }

  /** A node knows its voters from its first entry on. */
  private static Node lone() {
    Node node = new Node();
    node.replica.entry(() -> {});
    return node;
  }

  private static List<byte[]> parts() {
    List<byte[]> parts = new ArrayList<>();
    CopyCodec.encode(zone(0).finish()).forEachRemaining(parts::add);
    return parts;
  }

  private static ZoneBuilder zone(int address) {
    ZoneBuilder builder = new ZoneBuilder(EARTH);
    builder.add(RecordText.parse("earth. 60 IN SOA ns.test. ops.test. 1 600 60 3600 60"));
    builder.add(RecordText.parse("earth. 60 IN NS ns.test."));
    for (int i = 0; i < NAMES; i++) {
      builder.add(new Rr(Name.of(i + ".earth."), Type.A, 60, new byte[] {0, 0, 0, (byte) address}));
    }
    return builder;
  }
}
