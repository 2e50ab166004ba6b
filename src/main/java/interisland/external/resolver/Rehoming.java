package interisland.external.resolver;

import static java.util.Objects.requireNonNull;

import interisland.base.store.Keyspace;
import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import interisland.external.resolver.OutsideZone.Entry;
import interisland.external.xfr.MirroredTable;
import interisland.external.xfr.Server;
import interisland.zone.ValidationMark;
import interisland.zone.Verdict;
import interisland.zone.Zone;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Hands names over to the way out that has them, after one was added below theirs or theirs was
 * removed. A name keeps its rank, and its records until the new resolver has replied. Names go a
 * slice at a time, and their old zone answers meanwhile. The state loop owns it.
 */
final class Rehoming {
  private static final int NAMES_AT_ONCE = 500;

  /**
   * A way out whose names are being gone through.
   *
   * @param from the key of the next of its {@link Entries}
   * @param resolver the one that gave their verdicts
   */
  record Progress(byte[] from, Server resolver) {}

  private final StateContext replica;
  private final Outside outside;
  private final MirroredTable<Name, Progress> sources;

  Rehoming(StateContext replica, Outside outside) {
    this.replica = replica;
    this.outside = outside;
    sources =
        new MirroredTable<>(replica.store(), Keyspace.OUTSIDE.key(12), Name.class, Progress.class);
  }

  void reload() {
    sources.reload();
  }

  boolean isUnderWay(Name apex) {
    return sources.get(apex) != null;
  }

  /** The first slice goes at once. */
  void begin(OutsideZone source, Server resolver) {
    sources.put(source.apex, new Progress(source.entries.start(), resolver));
    step(source.apex);
  }

  /** For the leader. */
  @Nullable OutsideCommand next() {
    return sources.all().isEmpty() || !hasSerials()
        ? null
        : new OutsideCommand.Rehome(sources.all().firstKey());
  }

  private boolean hasSerials() {
    return outside.zones().stream().noneMatch(OutsideZone::isAtCeiling);
  }

  void step(Name apex) {
    Progress progress = sources.get(apex);
    if (progress == null) {
      return;
    }
    OutsideZone open = outside.zone(apex);
    Zone verdicts = open != null ? open.zone() : replica.zones().snapshot().former(apex);
    Entries rows = open != null ? open.entries : new Entries(replica.store(), apex, _ -> false);
    byte[] next =
        rows.read(
            progress.from,
            NAMES_AT_ONCE,
            (name, entry) -> {
              OutsideZone home = outside.home(name);
              if (home != null && !home.equals(open) && !home.isAtCeiling()) {
                hand(name, entry, carried(name, verdicts, progress.resolver, home), home);
                // The zone above speaks for an apex too.
                if (!name.equals(home.apex)) {
                  outside.unused(apex, name);
                }
              }
            });
    if (!hasSerials()) {
      return; // the slice is gone through again
    }
    if (next == null && open == null) {
      end(rows, apex);
    } else {
      sources.put(apex, next == null ? null : new Progress(next, progress.resolver));
    }
  }

  /** Lets go of all that is left of a way out that was removed. */
  void end(Entries rows, Name apex) {
    sources.put(apex, null);
    rows.erase();
    replica.zones().removeFormer(apex);
  }

  /**
   * What the new zone may show of a name, with the age that it has. Another resolver may have been
   * named because this one denies names, so a denial goes only to the same.
   */
  private @Nullable Verdict carried(Name name, @Nullable Zone from, Server by, OutsideZone home) {
    Verdict held = from == null ? null : from.verdict(name);
    WayOut way = outside.way(home.apex);
    if (held == null || (held.kind() != Verdict.Kind.EXISTS && !by.equals(way.resolver()))) {
      return null;
    }
    Verdict dated =
        Renewal.unchanged(name, held).apart(requireNonNull(from).info().confirmedAt()).verdict();
    return new Verdict(
        dated.kind(),
        dated.records().stream()
            .filter(record -> way.trustsAd() || !ValidationMark.is(record))
            .toList(),
        List.of());
  }

  private void hand(Name name, Entry entry, @Nullable Verdict verdict, OutsideZone home) {
    if (entry.abandoned()) {
      return;
    }
    Entry known = home.entry(name);
    if (known != null && !known.abandoned()) {
      home.note(
          name, entry.rank().weight() < known.rank().weight() ? known.with(entry.rank()) : known);
    } else {
      home.note(name, entry.settled(false));
    }
    if (home.zone().verdict(name) == null) {
      if (verdict != null) {
        home.hold(name, verdict);
      }
      outside.lookAt(home.apex, name);
    }
  }
}
