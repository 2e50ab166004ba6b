package interisland.external.xfr;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import interisland.base.health.Failures;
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
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * Makes sure, just before members are removed, that none has moved on while the catalogs were
 * checked. It goes round the catalogs until the versions which it has read were all current at one
 * moment. Its steps run on the state loop.
 */
final class SecondLook {
  private static final int MOST_PASSES = 4;

  /** The members may be in a catalog that could not be read, or not at one moment with the rest. */
  static final class Unsure extends RuntimeException {
    private Unsure(List<Name> leaving, String cause) {
      super(
          "%d member(s) have left it, among them %s, and stay for now as they may have moved: %s"
              .formatted(leaving.size(), leaving.getFirst(), cause),
          null,
          false,
          false);
    }
  }

  private final StateContext replica;
  private final Upstream upstream;
  private final BiFunction<Source, Rr, CompletableFuture<Offers.Offer>> offers;
  private final Function<Source, CompletableFuture<Zone>> copier;
  private final Source own;
  private final List<Name> leaving;

  /** The version last read of each catalog. */
  private final Map<Source, Optional<Rr>> read = new LinkedHashMap<>();

  /** The leaving members that another catalog was seen to list. They must pass to one. */
  private final Set<Name> inherited = new HashSet<>();

  SecondLook(
      StateContext replica,
      Upstream upstream,
      BiFunction<Source, Rr, CompletableFuture<Offers.Offer>> offers,
      Function<Source, CompletableFuture<Zone>> copier,
      Source own,
      List<Name> leaving) {
    this.replica = replica;
    this.upstream = upstream;
    this.offers = offers;
    this.copier = copier;
    this.own = own;
    this.leaving = leaving;
  }

  /**
   * Fails if a leaving member is listed where the log does not know it to be, or with {@link
   * Unsure} if it may be.
   *
   * @param soa the version of their own catalog that dropped them
   */
  CompletableFuture<?> requireStillGone(Rr soa) {
    read.put(own, Optional.of(soa));
    for (Source other : upstream.sources()) {
      if (other.catalog() && !other.apex().equals(own.apex())) {
        read.put(
            other,
            Optional.ofNullable(upstream.catalogs.get(other.apex())).map(Catalogs.Catalog::soa));
      }
    }
    leaving.stream().filter(this::hasHeir).forEach(inherited::add);
    return pass(1, read.keySet())
        .thenRunAsync(() -> require(inherited.stream().allMatch(this::hasHeir)), replica.loop());
  }

  /**
   * Ends with a pass in which no catalog has changed, or with two in which only one has. The others
   * then stood still while that one was read.
   */
  private CompletableFuture<Boolean> pass(int number, Set<Source> changedBefore) {
    Set<Source> changed = new HashSet<>();
    CompletableFuture<Boolean> looks = completedFuture(false);
    for (Source catalog : List.copyOf(read.keySet())) {
      looks =
          looks.thenComposeAsync(
              _ -> look(catalog).thenApply(differs -> differs && changed.add(catalog)),
              replica.loop());
    }
    return looks.thenComposeAsync(
        _ -> {
          if (changed.isEmpty() || (changed.size() == 1 && changed.equals(changedBefore))) {
            return completedFuture(true);
          }
          if (number == MOST_PASSES) {
            throw new Unsure(leaving, "several catalogs change faster than they can be read");
          }
          return pass(number + 1, changed);
        },
        replica.loop());
  }

  /** Gives whether the catalog has changed. */
  private CompletableFuture<Boolean> look(Source catalog) {
    return requireNonNull(read.get(catalog))
        .map(soa -> offers.apply(catalog, soa).thenApply(offer -> soa.sameData(offer.soa())))
        .orElse(completedFuture(false))
        .thenComposeAsync(same -> same ? completedFuture(false) : reread(catalog), replica.loop())
        .exceptionallyComposeAsync(
            failure -> {
              if (catalog.equals(own) || Check.isOurs(failure)) {
                return CompletableFuture.failedFuture(failure);
              }
              throw new Unsure(
                  leaving,
                  "the catalog %s cannot be read (%s). Mend that, or run `interisland primary remove %1$s`"
                      .formatted(
                          catalog.apex(),
                          Failures.cause(failure) instanceof Check.Behind
                              ? "its primary gives only an outdated version"
                              : DnsClient.explain(failure)));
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
