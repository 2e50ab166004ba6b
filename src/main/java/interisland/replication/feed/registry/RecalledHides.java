package interisland.replication.feed.registry;

import interisland.dns.Name;
import interisland.dns.ZonePattern;
import interisland.replication.feed.wire.Choice;
import interisland.replication.feed.wire.Context;
import interisland.replication.feed.wire.Control;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/**
 * Collects what other islands tell a restored one of its forgotten hides. An island that missed a
 * later {@code publish} tells too much, so nothing is hidden until the newest note is known. It
 * runs only while a command is applied.
 */
public record RecalledHides(Context context, Registry registry) {
  /** Takes a note of {@link SealedHides}, in place of its epoch's older one. */
  void addNote(long epoch, List<ZonePattern> patterns) {
    registry.settings.recalledNotes.put(
        epoch, patterns.stream().filter(registry::mayHaveLostHide).toList());
  }

  /** Takes a zone of a report of {@link LostHides}. */
  void addZone(Control.HiddenZone zone) {
    if (isLost(zone.apex(), zone.epoch(), zone.beat())) {
      registry
          .settings
          .recalledZones
          .computeIfAbsent(zone.epoch(), _ -> new TreeMap<>())
          .merge(zone.apex(), zone.beat(), Math::max);
    }
  }

  private boolean isLost(Name apex, long epoch, long beat) {
    return epoch < context.replica().epoch()
        && beat > registry.settings.restoredBeats.getOrDefault(epoch, 0L)
        && !apex.isWildcard()
        && context.island().equals(registry.topology().owner(apex))
        && !registry.isHidden(apex);
  }

  public boolean isEmpty() {
    return registry.settings.recalledNotes.isEmpty() && registry.settings.recalledZones.isEmpty();
  }

  /** What would be hidden again now: the newest notes, and the reports that they do not outdate. */
  public List<ZonePattern> lost() {
    Registry.Settings settings = registry.settings;
    List<ZonePattern> lost =
        new ArrayList<>(
            settings.recalledNotes.values().stream()
                .flatMap(List::stream)
                .filter(registry::mayHaveLostHide)
                .toList());
    Choice noted = new Choice(lost);
    Choice published =
        new Choice(settings.published.keySet().stream().map(ZonePattern::of).toList());
    settings.recalledZones.forEach(
        (epoch, zones) ->
            zones.forEach(
                (apex, beat) -> {
                  if (isLost(apex, epoch, beat)
                      && !noted.matches(apex)
                      && !published.matches(apex)) {
                    lost.add(new ZonePattern(apex));
                  }
                }));
    return lost.stream().distinct().toList();
  }

  /** Gives {@link #lost}, and starts afresh. */
  public List<ZonePattern> take() {
    List<ZonePattern> lost = lost();
    registry.settings.recalledNotes.clear();
    registry.settings.recalledZones.clear();
    return lost;
  }
}
