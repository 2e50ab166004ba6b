package interisland.external.xfr;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.toCollection;

import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.zone.Admission;
import interisland.zone.TypeMark;
import interisland.zone.Verdict;
import interisland.zone.Zone;
import interisland.zone.Zones;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Type;

/**
 * Finds the names and types that a primary has in a version which is refused for its serial, and
 * has the log keep every island from denying them. The leader's state loop owns it.
 */
final class RefusedVersions {
  /** If a version adds more, their caveats are folded to the apex. */
  static final int MAX_NAMES = 1000;

  /** A primary's records can change under one SOA, so it is copied again after this long. */
  private static final long TRUSTED_MS = Duration.ofHours(1).toMillis();

  /** What the log was last told. The primary's SOA is null if it gave no copy. */
  private record Finding(@Nullable Rr soa, @Nullable Rr ours, List<Name> names, long at) {}

  private final StateContext replica;
  private final Upstream upstream;
  private final Map<Name, Finding> findings = new HashMap<>();

  RefusedVersions(StateContext replica, Upstream upstream) {
    this.replica = replica;
    this.upstream = upstream;
  }

  void forget(Name apex) {
    findings.remove(apex);
  }

  void forgetAll() {
    findings.clear();
  }

  /** Follows up a check that found its primary behind. */
  CompletableFuture<?> examine(Check check) {
    Source source = check.source;
    Zone ours = upstream.zones.get(source.apex());
    Finding last = findings.get(source.apex());
    // All the names of a zone that is not shown miss already.
    if ((!source.catalog() && (ours == null || ours.info().withheld())) || stands(last, check)) {
      return completedFuture(true);
    }
    Rr held = ourSoa(source);
    return check
        .anyCopy()
        .thenComposeAsync(
            theirs ->
                (source.catalog() ? newMembers(theirs, source) : newNames(ours, theirs))
                    .thenApply(names -> new Finding(theirs.soa(), held, names, check.beganAt)),
            replica.loop())
        .exceptionally(_ -> new Finding(null, held, unknown(source, last), check.beganAt))
        .thenComposeAsync(found -> tell(source, found, last), replica.loop());
  }

  /** An earlier check's change may reach the log late, and end what the log was told. */
  private boolean stands(@Nullable Finding last, Check check) {
    return last != null
        && Objects.equals(last.ours, ourSoa(check.source))
        && last.names.isEmpty() != upstream.isLacking(check.source.apex())
        && check.copy == null
        && check.offered != null
        && check.offered.soa().equals(last.soa)
        && Math.abs(check.beganAt - last.at) < TRUSTED_MS;
  }

  private @Nullable Rr ourSoa(Source source) {
    return upstream.standing(source, replica.zones().snapshot()).soa();
  }

  /** Without a copy, a zone may lack any name. Nothing tells where a catalog's members may be. */
  private static List<Name> unknown(Source source, @Nullable Finding last) {
    return !source.catalog() ? List.of(source.apex()) : last == null ? List.of() : last.names;
  }

  private CompletableFuture<?> tell(Source source, Finding found, @Nullable Finding last) {
    boolean known =
        found.names.isEmpty()
            ? found.soa == null || !upstream.isLacking(source.apex())
            : last != null && last.names.equals(found.names) && upstream.isLacking(source.apex());
    CompletableFuture<?> told =
        known
            ? completedFuture(true)
            : replica.propose(new UpstreamCommand.Lacking(source, found.names, found.at));
    return told.thenRunAsync(() -> findings.put(source.apex(), found), replica.loop());
  }

  private CompletableFuture<List<Name>> newMembers(Zone theirs, Source catalog) {
    return CompletableFuture.supplyAsync(
            () -> CatalogZone.members(theirs, catalog).values(), replica.background())
        .thenApplyAsync(this::unfollowed, replica.loop());
  }

  private List<Name> unfollowed(Collection<Source> members) {
    List<Name> apexes =
        members.stream()
            .filter(each -> upstream.source(each.apex()) == null && upstream.obstacle(each) == null)
            .map(Source::apex)
            .toList();
    Zones zones = replica.zones().snapshot();
    return apexes.size() <= MAX_NAMES
        ? apexes
        : apexes.stream()
            .map(zones::enclosing)
            .filter(Objects::nonNull)
            .map(Zone::apex)
            .distinct()
            .toList();
  }

  private CompletableFuture<List<Name>> newNames(@Nullable Zone ours, Zone theirs) {
    Zones zones = replica.zones().snapshot();
    return CompletableFuture.supplyAsync(
        () -> added(Objects.requireNonNull(ours), theirs, zones), replica.background());
  }

  /** The caveats for all that their zone answers, where ours has a denial or a wildcard. */
  private static List<Name> added(Zone ours, Zone theirs, Zones zones) {
    // Names, and each type, are folded apart, so that many of one kind stop no other answers.
    Map<Name, SortedSet<Name>> byKind = new TreeMap<>();
    boolean underWildcard = false;
    for (Name name : theirs.names()) {
      for (Name caveat : caveatsFor(ours, name, theirs.at(name))) {
        Zone around = zones.enclosing(caveat);
        if (around != null && around.apex().equals(ours.apex())) {
          SortedSet<Name> kind =
              byKind.computeIfAbsent(TypeMark.foldedTo(ours.apex(), caveat), _ -> new TreeSet<>());
          if (kind.size() <= MAX_NAMES) {
            kind.add(caveat);
          }
          underWildcard |=
              !ours.exists(name)
                  && Objects.requireNonNull(ours.verdict(name)).kind() == Verdict.Kind.EXISTS;
        }
      }
    }
    List<Name> caveats = new ArrayList<>();
    byKind.forEach(
        (folded, kind) -> {
          int room = TypeMark.is(folded) ? 2 * MAX_NAMES - caveats.size() : MAX_NAMES;
          caveats.addAll(kind.size() <= Math.min(room, MAX_NAMES) ? kind : List.of(folded));
        });
    if (underWildcard && byKind.getOrDefault(ours.apex(), new TreeSet<>()).size() > MAX_NAMES) {
      caveats.add(TypeMark.ofWildcards(ours.apex()));
    }
    return caveats;
  }

  private static List<Name> caveatsFor(Zone ours, Name name, List<Rr> records) {
    Name top = topOfAddition(ours, name, records);
    if (top != null || !ours.exists(name)) {
      return top == null ? List.of() : List.of(top);
    }
    Set<Integer> added = records.stream().map(Rr::type).collect(toCollection(TreeSet::new));
    ours.at(name).forEach(record -> added.remove(record.type()));
    added.remove(Type.SOA);
    return added.stream().map(type -> TypeMark.of(name, type, false)).toList();
  }

  private static @Nullable Name topOfAddition(Zone ours, Name name, List<Rr> records) {
    if (ours.exists(name)) {
      boolean redirects =
          Admission.has(records, Type.DNAME)
              || (Admission.has(records, Type.NS) && !name.equals(ours.apex()));
      return redirects && !records.equals(ours.at(name)) ? name : null;
    }
    if (Admission.has(records, Type.NSEC3)) {
      return null;
    }
    Name top = name;
    while (!top.parent().equals(ours.apex()) && !ours.exists(top.parent())) {
      top = top.parent();
    }
    return top.isWildcard() ? top.parent() : top;
  }
}
