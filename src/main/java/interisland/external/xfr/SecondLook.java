package interisland.external.xfr;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.zone.Zone;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Makes sure, just before members are removed, that none has moved on while the catalogs were
 * checked. It goes round the catalogs until none has changed, so that the versions which it has
 * read were all current at one moment. Its steps run on the state loop.
 */
final class SecondLook {
  /**
   * Catalogs that never rest must not hold up a removal for good. To be missed, a member would have
   * to move during every pass.
   */
  private static final int MOST_PASSES = 4;

  private final StateContext replica;
  private final Upstream upstream;
  private final SoaQueries soas;
  private final Function<Source, CompletableFuture<Zone>> copier;
  private final Source own;
  private final List<Name> leaving;

  /** The version last read of each catalog that still replies. */
  private final Map<Source, Optional<Rr>> read = new LinkedHashMap<>();

  /** The leaving members that another catalog was seen to list. They must pass to one. */
  private final Set<Name> inherited = new HashSet<>();

  SecondLook(
      StateContext replica,
      Upstream upstream,
      SoaQueries soas,
      Function<Source, CompletableFuture<Zone>> copier,
      Source own,
      List<Name> leaving) {
    this.replica = replica;
    this.upstream = upstream;
    this.soas = soas;
    this.copier = copier;
    this.own = own;
    this.leaving = leaving;
  }

  /**
   * Fails if a leaving member is listed where the log does not know it to be.
   *
   * @param soa the version of their own catalog that dropped them
   * @param replied the other catalogs that have been read since
   */
  CompletableFuture<?> requireStillGone(Rr soa, Set<Name> replied) {
    read.put(own, Optional.of(soa));

    for (Name apex : replied) {
      Source other = upstream.source(apex);
      if (other != null && other.catalog()) {
        read.put(
            other, Optional.ofNullable(upstream.catalogs.get(apex)).map(Catalogs.Catalog::soa));
      }
    }
    leaving.stream().filter(this::hasHeir).forEach(inherited::add);
    return pass(1)
        .thenRunAsync(() -> require(inherited.stream().allMatch(this::hasHeir)), replica.loop());
  }

  private CompletableFuture<Boolean> pass(int number) {
    CompletableFuture<Boolean> changed = completedFuture(false);
    for (Source catalog : List.copyOf(read.keySet())) {
      changed =
          changed.thenComposeAsync(
              earlier -> look(catalog).thenApply(now -> earlier || now), replica.loop());
    }
    return changed.thenComposeAsync(
        any -> any && number < MOST_PASSES ? pass(number + 1) : completedFuture(any),
        replica.loop());
  }

  /**
   * Gives whether the catalog has changed. Another catalog that fails counts as changed, since
   * failing may take long.
   */
  private CompletableFuture<Boolean> look(Source catalog) {
    return requireNonNull(read.get(catalog))
        .map(soa -> soas.ask(catalog.primary(), soa).thenApply(soa::sameData))
        .orElse(completedFuture(false))
        .thenComposeAsync(same -> same ? completedFuture(false) : reread(catalog), replica.loop())
        .exceptionallyComposeAsync(
            failure -> {
              if (catalog.equals(own) || Check.isOurs(failure)) {
                return CompletableFuture.failedFuture(failure);
              }
              read.remove(catalog);
              return completedFuture(true);
            },
            replica.loop());
  }

  private CompletableFuture<Boolean> reread(Source catalog) {
    return copier
        .apply(catalog)
        .thenComposeAsync(
            zone -> {
              Set<Name> listed = CatalogZone.members(zone, catalog).keySet();
              return CompletableFuture.supplyAsync(
                  () -> {
                    require(
                        leaving.stream()
                            .filter(listed::contains)
                            .allMatch(member -> !catalog.equals(own) && hasHeir(member)));
                    read.put(catalog, Optional.of(requireNonNull(zone.soa())));
                    leaving.stream().filter(listed::contains).forEach(inherited::add);
                    return true;
                  },
                  replica.loop());
            },
            replica.background());
  }

  private boolean hasHeir(Name member) {
    return !upstream.ignored.at(member).isEmpty();
  }

  private static void require(boolean unmoved) {
    if (!unmoved) {
      throw FollowedZones.overtaken();
    }
  }
}
