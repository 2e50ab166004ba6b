package interisland.replication.feed;

import interisland.dns.Delta;
import interisland.dns.Serials;
import interisland.zone.ZoneInfo;
import interisland.zone.journal.Backlogs;
import interisland.zone.journal.Draft;
import java.util.List;

/**
 * Prints the bytes of the messages that bring 40,000 small zones to a new subscriber: as they are
 * first loaded, and after their backlog has given nearly all of them a history.
 */
final class FirstCopySize {
  private FirstCopySize() {}

  public static void main(String[] args) {
    measure(false);
    measure(true);
  }

  private static void measure(boolean edited) {
    Archipelago sea = new Archipelago("earth-mars");
    Archipelago.Island earth = sea.found("earth");
    Backlogs.Backlog backlog = new Backlogs().smallZones();
    ZoneInfo info = new ZoneInfo("earth", Archipelago.BOUND_MS, ZoneInfo.WITH_ORIGIN);
    earth.replica.entry(
        () -> {
          backlog
              .zones()
              .forEach(zone -> earth.ledger.create(zone, info, earth.replica.state.epoch()));
          for (Backlogs.Change change :
              edited ? backlog.changes().toList() : List.<Backlogs.Change>of()) {
            Draft draft = earth.ledger.draft(change.apex());
            var soa = Serials.with(draft.soa(), Serials.of(draft.soa()) + 1);
            draft.apply(new Delta(soa, change.deletes(), change.adds()));
            earth.ledger.commit(draft);
          }
        });
    Archipelago.Island mars = sea.found("mars", "*.earth");
    while (mars.zones().all().stream().filter(zone -> zone.whole()).count() < 40_000) {
      sea.run(5000);
    }
    long list =
        sea.network.sent.stream().mapToLong(message -> message.bytes().length).max().orElse(0);
    System.out.printf(
        "%s: %.2f MB, of which the zone list is %.2f MB%n",
        edited ? "with histories" : "as loaded", sea.bytes("earth", "mars") / 1e6, list / 1e6);
  }
}
