package interisland.simulation;

import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.ZonePattern;
import interisland.replication.feed.model.FeedCommand;
import interisland.zone.Verdict;
import interisland.zone.Zone;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Hides and publishes a zone that {@linkplain Move moves}, at whichever island holds it. The order
 * to hide is repeated only where the manual asks for that: before {@code resume}, and before a
 * closed suffix is published. No replica may have a record that was written while it was hidden.
 */
final class MovedSecrets {
  private final SideZones zones;
  private final Name apex;
  private final Name www;
  private final List<ZonePattern> patterns;
  private final Set<Rr> secrets = new HashSet<>();

  /** Whether an order to hide was acknowledged, and none to publish can have followed it. */
  private boolean hidden;

  private int ordersToPublish;
  private int unansweredOrdersToPublish;

  MovedSecrets(SideZones zones, Name apex, Name www) {
    this.zones = zones;
    this.apex = apex;
    this.www = www;
    patterns = List.of(new ZonePattern(apex));
    zones.world.outside.repeat(20, this::search);
  }

  void hide(Site holder) {
    int before = unansweredOrdersToPublish == 0 ? ordersToPublish : -1;
    zones
        .desk(holder)
        .ifPresent(
            through ->
                zones.order(
                    through,
                    new FeedCommand.Hide(patterns),
                    () -> hidden |= before == ordersToPublish));
  }

  /** Withdraws the pattern. */
  void publish(Site holder) {
    zones
        .desk(holder)
        .ifPresent(
            through -> {
              hidden = false;
              secrets.clear();
              ordersToPublish++;
              unansweredOrdersToPublish++;
              zones.order(
                  through, new FeedCommand.Publish(patterns), () -> unansweredOrdersToPublish--);
            });
  }

  boolean isHiddenAt(Site site) {
    return zones.island(site).filter(island -> island.feeds().isHidden(apex)).isPresent();
  }

  /** Repeats the order to hide if that island may have lost it, and says whether it has it. */
  boolean repeatAt(Site holder) {
    if (hidden && !isHiddenAt(holder)) {
      hide(holder);
      return false;
    }
    return true;
  }

  /**
   * The record is about to be written at that island. After a restore, an island whose operator
   * resumed a suffix that had left may never have heard of the order.
   */
  void note(Site site, Rr record) {
    if (hidden && record.owner().equals(www) && (!zones.hasRestored() || isHiddenAt(site))) {
      secrets.add(record);
    }
  }

  private void search() {
    if (secrets.isEmpty()) {
      return;
    }
    for (Machine machine : zones.world.machines().filter(Machine::isUp).toList()) {
      Zone zone = machine.gateway().island().state().view().zones().get(apex);
      Verdict verdict =
          zone == null || zone.info().origin().equals(machine.site.name())
              ? null
              : zone.verdict(www);
      zones.referee.require(
          verdict == null || verdict.records().stream().noneMatch(secrets::contains),
          Invariant.HIDDEN_STAYS_HOME,
          () -> machine + " has " + verdict);
    }
  }
}
