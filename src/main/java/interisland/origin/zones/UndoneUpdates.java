package interisland.origin.zones;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import interisland.base.health.Refusal;
import interisland.dns.Delta;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.zone.Zone;
import interisland.zone.journal.Step;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/** Finds what a load would undo of the updates before it. Any one thread may use it. */
public final class UndoneUpdates {
  private static final int MOST_LISTED = 20;

  private final Zone held;
  private final Rr soa;
  private final Set<Rr> deletes;
  private final Set<Rr> adds;

  /** The load's additions that are more than a change of TTL, each by its data. */
  private final Map<Rr, Rr> brought;

  /** Likewise its deletions. */
  private final Map<Rr, Rr> taken;

  private final Set<String> undone = new LinkedHashSet<>();

  public UndoneUpdates(Zone held, Delta load) {
    this.held = held;
    soa = load.soa();
    deletes = new HashSet<>(load.deletes());
    adds = new HashSet<>(load.adds());
    brought = byData(adds, deletes);
    taken = byData(deletes, adds);
  }

  private static Map<Rr, Rr> byData(Set<Rr> records, Set<Rr> except) {
    Map<Rr, Rr> found = new HashMap<>();
    records.forEach(record -> found.put(withoutTtl(record), record));
    except.forEach(record -> found.remove(withoutTtl(record)));
    return found;
  }

  /** Whether the load changes more than the serial. */
  public boolean mayUndoAny() {
    return !deletes.isEmpty() || !adds.isEmpty() || differ(soa, requireNonNull(held.soa()));
  }

  /** Takes an update, or a piece of one. */
  public void compare(Step step) {
    Delta update = step.delta();
    for (Rr added : update.adds()) {
      Rr lost = deletes.contains(added) ? added : taken.get(withoutTtl(added));
      if (lost != null) {
        undone.add("- " + lost);
      }
    }
    for (Rr deleted : update.deletes()) {
      Rr back = adds.contains(deleted) ? deleted : brought.get(withoutTtl(deleted));
      if (back != null) {
        undone.add("+ " + back);
      }
    }
    if (differ(step.soaBefore(), update.soa()) && differ(soa, requireNonNull(held.soa()))) {
      undone.add("- " + held.soa());
    }
  }

  /**
   * Refuses a load that undoes an update, or may.
   *
   * @param seenAll whether every update since the last load was compared
   * @param fileSerial if it is the zone's own, the file is taken to be an export that has the rest
   */
  public void requireNone(boolean seenAll, int fileSerial) {
    if (!undone.isEmpty()) {
      throw new Refusal(
          Refusal.Reason.CONFLICT,
          "the file would undo %,d change(s) that updates have made to %s. Edit a fresh `zone export`, or undo them with --force:%s%s"
              .formatted(
                  undone.size(),
                  held.apex(),
                  undone.stream().limit(MOST_LISTED).collect(joining("\n  ", "\n  ", "")),
                  undone.size() > MOST_LISTED ? "\n  and more, which --dry-run counts" : ""));
    }
    int serial = Serials.of(requireNonNull(held.soa()));
    if (!seenAll && fileSerial != serial) {
      throw new Refusal(
          Refusal.Reason.CONFLICT,
          ("the history of %s no longer goes back to its last load, so the file may undo updates. It would delete %,d records and add %,d."
                  + " Edit a fresh `zone export` and leave its serial at %s, or check with --dry-run and use --force")
              .formatted(
                  held.apex(), deletes.size(), adds.size(), Integer.toUnsignedString(serial)));
    }
  }

  private static Rr withoutTtl(Rr record) {
    return new Rr(record.owner(), record.type(), 0, record.data());
  }

  private static boolean differ(Rr oneSoa, Rr other) {
    return !Serials.with(oneSoa, Serials.of(other)).equals(other);
  }
}
