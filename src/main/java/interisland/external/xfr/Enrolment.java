package interisland.external.xfr;

import static java.util.Objects.requireNonNull;

import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.external.xfr.UpstreamCommand.Hold;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.stream.Gatherers;

/** Works out the commands that take one version of a catalog. It runs on the state loop. */
final class Enrolment {
  private static final int MEMBERS_A_COMMAND = 200;

  private final Upstream upstream;
  private final Source catalog;
  private final List<UpstreamCommand> commands = new ArrayList<>();

  /** The catalogs to which a member that leaves in this version may have moved. */
  final List<Name> possibleHeirs = new ArrayList<>();

  /** The members that this version no longer lists. */
  final List<Name> leaving = new ArrayList<>();

  Enrolment(Upstream upstream, Source catalog) {

    this.upstream = upstream;
    this.catalog = catalog;
  }

  /**
   * Call it once. It takes the members that need no change out of the map. The last command is a
   * {@link UpstreamCommand.Catalogued}, unless a removal is put off.
   *
   * @param putOff whether to leave out a removal that has {@link #possibleHeirs}. A member with a
   *     known heir still passes to it
   */
  List<UpstreamCommand> commands(
      Rr soa, SortedMap<Name, Source> members, long confirmedAt, boolean putOff) {
    Name apex = catalog.apex();
    boolean emptied = members.isEmpty();
    List<Name> removed = new ArrayList<>();
    for (Source ignored : upstream.ignored.of(apex)) {
      if (!members.containsKey(ignored.apex())) {
        removed.add(ignored.apex());
      }
    }
    List<Name> present = new ArrayList<>();
    List<Name> others = new ArrayList<>();
    for (Source old : upstream.sources()) {
      if (old.catalog() && !old.apex().equals(apex)) {
        others.add(old.apex());
      } else if (old.isMemberOf(apex)) {
        present.add(old.apex());
        if (!members.containsKey(old.apex())) {
          leaving.add(old.apex());
        }
        members.remove(old.apex(), old);
      }
    }
    Hold held = null;
    if (upstream.departures.mustHold(apex, leaving, present, emptied)) {
      held = new Hold(leaving.size(), leaving.getFirst());
    } else if (!leaving.isEmpty()) {
      possibleHeirs.addAll(others);
    }
    boolean unfinished = putOff && !possibleHeirs.isEmpty();
    if (held == null && !unfinished) {
      removed.addAll(leaving);
    }
    List<Source> added = new ArrayList<>();
    if (held != null || unfinished) {
      leaving.forEach(member -> keepUp(requireNonNull(upstream.source(member)), added));
    }
    List<String> obstacles = new ArrayList<>();
    for (Source member : members.values()) {
      String obstacle = upstream.obstacle(member);
      if (obstacle != null) {
        obstacles.add(obstacle);
      }
      if (obstacle == null || !upstream.ignored.at(member.apex()).contains(member)) {
        added.add(member);
      }
    }
    for (List<Name> some : batches(removed)) {
      commands.add(new UpstreamCommand.Enrol(catalog, some, List.of(), revision()));
    }
    if (held != null && !added.isEmpty()) {
      commands.add(new UpstreamCommand.Holding(catalog, held, revision()));
    }
    for (List<Source> some : batches(added)) {
      commands.add(new UpstreamCommand.Enrol(catalog, List.of(), some, revision()));
    }
    if (unfinished) {
      List<Name> inherited =
          leaving.stream().filter(member -> !upstream.ignored.at(member).isEmpty()).toList();
      for (List<Name> some : batches(inherited)) {
        commands.add(new UpstreamCommand.Bequeath(catalog, some, revision()));
      }
      return commands;
    }
    String ignored =
        obstacles.isEmpty()
            ? ""
            : "%d of its members cannot be followed, the first because %s"
                .formatted(obstacles.size(), obstacles.getFirst());
    commands.add(
        new UpstreamCommand.Catalogued(catalog, soa, confirmedAt, ignored, held, revision()));
    return commands;
  }

  /** A member that has left and stays for now still has its catalog's primary, key and bound. */
  private void keepUp(Source old, List<Source> added) {
    Source member =
        new Source(old.apex(), catalog.primary(), catalog.staleAfterMs(), false, old.member());
    if (!member.equals(old) && upstream.obstacle(member) == null) {
      added.add(member);
    }
  }

  private static <T> List<List<T>> batches(List<T> members) {
    return members.stream().gather(Gatherers.windowFixed(MEMBERS_A_COMMAND)).toList();
  }

  /** The catalog's revision once the commands so far have been applied. */
  private long revision() {
    return upstream.catalogs.revision(catalog.apex()) + commands.size();
  }
}
