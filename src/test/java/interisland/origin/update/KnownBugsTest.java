package interisland.origin.update;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.KnownBug;
import interisland.base.store.MemoryStore;
import interisland.base.store.Store;
import interisland.base.time.Scheduler;
import interisland.cluster.state.Command;
import interisland.cluster.state.LocalReplica;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.ticket.Island;
import interisland.zone.ZoneInfo;
import interisland.zone.ZoneTables;
import interisland.zone.journal.Pieces;
import interisland.zone.journal.StoredLedger;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Open bugs in updates. Each test asserts what is right. */
class KnownBugsTest {
  private static final Name APEX = Name.of("earth.");
  private static final int PARTS = 60;

  private final MemoryStore rows = new MemoryStore();
  private long bytesRead;
  private final LocalReplica replica =
      new LocalReplica("earth", counting(), new ZoneTables(), new Scheduler(), () -> 1);

  /** No ticket is issued during a log entry, so what one applies must be bounded. */
  @Test
  @KnownBug("K72")
  void aRestartedNodeDoesNotApplyAllStagedPiecesInOneLogEntry() {
    StoredLedger ledger = new StoredLedger(replica.state.store(), replica.state.zones());
    replica.state.add(new UpdateSubject(replica.state, ledger, _ -> false));
    var info = new ZoneInfo("earth", 1000, ZoneInfo.WITH_ORIGIN);
    replica.entry(() -> ledger.create(Island.build("earth.", 1), info, LocalReplica.EPOCH));
    long upload = (Long) propose(new UpdateCommand.Begin(APEX));
    IntStream.range(0, PARTS).forEach(part -> send(upload, part));
    assertThat(bytesRead).isLessThan(Pieces.BYTES);

    ledger.reload();
    bytesRead = 0;
    send(upload, PARTS);
    assertThat(bytesRead).as("K72").isLessThan(8L * Pieces.BYTES);
  }

  private void send(long upload, int part) {
    List<Rr> adds =
        IntStream.range(0, 100)
            .mapToObj(i -> new Rr(Name.of(part + "-" + i + ".earth."), 731, 60, new byte[1000]))
            .toList();
    byte[] bytes = new Transaction(APEX, List.of(), adds).toPart(null);
    assertThat(propose(new UpdateCommand.Part(upload, part, false, bytes))).isEqualTo(part + 1);
  }

  private Object propose(Command<List<Object>> command) {
    return replica.await(replica.state.propose(command)).getFirst();
  }

  private Store counting() {
    return (Store)
        Proxy.newProxyInstance(
            Store.class.getClassLoader(),
            new Class<?>[] {Store.class},
            (_, method, arguments) -> {
              Object result = method.invoke(rows, arguments);
              bytesRead += result instanceof byte[] value ? value.length : 0;
              return result;
            });
  }
}
