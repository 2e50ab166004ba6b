package interisland.external.xfr;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import interisland.base.health.Failures;
import interisland.base.health.Refusal;
import interisland.cluster.state.CommandSeries;
import interisland.cluster.state.SharedWork;
import interisland.cluster.state.StateContext;
import interisland.dns.Delta;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.external.xfr.LastSteps.Finding;
import interisland.external.xfr.TransferReader.Deltas;
import interisland.external.xfr.TransferReader.FirstDeltas;
import interisland.external.xfr.TransferReader.LargeDelta;
import interisland.external.xfr.TransferReader.NothingNewer;
import interisland.external.xfr.TransferReader.Result;
import interisland.external.xfr.TransferReader.Undone;
import interisland.external.xfr.TransferReader.Whole;
import interisland.origin.zones.HeapShare;
import interisland.origin.zones.ZoneDifference;
import interisland.zone.Zone;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.xbill.DNS.Message;
import org.xbill.DNS.Type;

/**
 * One attempt to bring a zone or a catalog up to date: the SOA, then IXFR, then AXFR if that did
 * not do. A whole copy is reached serial by serial, wherever the primary's IXFR leads to it. Its
 * steps run on the state loop, apart from reading, comparing and encoding whole zones.
 */
final class Check {
  private static final Logger LOG = LoggerFactory.getLogger(Check.class);

  /** How often one check asks again for the steps to a copy. */
  private static final int RETRIES = 2;

  /** The primary's serial is not one that may follow ours. */
  static final class Behind extends RuntimeException {
    Behind(String cause) {
      super(cause, null, false, false);
    }
  }

  /** The primary has the next serials, so its whole copy must not take their place. */
  static final class Stuck extends RuntimeException {
    Stuck(Throwable failure) {
      super(
          "its IXFR could not be taken: %s. It is tried again, unless you skip forwards to its newest serial with `interisland rewind`"
              .formatted(DnsClient.explain(failure)),
          null,
          false,
          false);
    }
  }

  /** How many of the steps that the primary has towards a copy one IXFR took. */
  private enum Steps {
    SOME,
    ALL,
    FAILED
  }

  private final StateContext replica;
  private final Upstream upstream;
  private final CatalogRounds rounds;
  private final Offers offers;
  private final HeldSteps heldSteps;
  private final Failover failover;
  private final HeapShare.Lease heap;
  private final DnsClient client;
  final Source source;
  private final Name apex;
  private final Advances advances;
  private final CopyProposals copies;

  /** Whatever the primary says was true at this time or later. */
  final long beganAt;

  /** This check's place among the checks of this node. */
  final long turn;

  /** Whether this check has asked for the whole zone. */
  boolean copied;

  /** Whether the primary's serials may stand for other records than ours do. */
  boolean doubted;

  /**
   * Whether a check that was asked for found no change, and the last step was not seen to be the
   * same.
   */
  boolean unverified;

  /** The one of two addresses that gave this check no SOA. */
  @Nullable Server unheard;

  /** What the primary last offered this check, and the whole copy that it gave. */
  Offers.@Nullable Offer offered;

  @Nullable Zone copy;

  /** The addresses that have what this check is to take. */
  private Server primary;

  Check(
      StateContext replica,
      Upstream upstream,
      CatalogRounds rounds,
      Offers offers,
      HeldSteps heldSteps,
      HeapShare.Lease heap,
      Source source) {
    this.heap = heap;
    this.rounds = rounds;
    this.replica = replica;
    this.upstream = upstream;
    this.offers = offers;
    this.heldSteps = heldSteps;
    client = offers.soas.client;
    failover = offers.soas.failover;
    primary = source.primary();
    this.source = source;
    apex = source.apex();
    beganAt = replica.clock().now();
    advances = new Advances(source, beganAt, upstream.zones.nameRoom());
    copies = new CopyProposals(replica, upstream.zones.copies, source, beganAt);
    turn = rounds.nextTurn();
  }

  /**
   * Gives true if the primary merely confirmed the SOA, which the caller must then record.
   *
   * @param held null if the zone has yet to be copied whole
   * @param doubted whether the primary's serials may stand for other records than ours do
   * @param audited whether to compare the zone whole though nothing is in doubt
   * @param prompted whether more than a timer asks for this check, as a NOTIFY does
   */
  CompletableFuture<Boolean> run(
      @Nullable Rr held, boolean doubted, boolean audited, boolean prompted) {
    this.doubted = doubted;
    if (held == null) {
      return newestFirst(source)
          .thenCompose(
              addresses -> {
                primary = addresses;
                return takeWhole();
              });
    }
    return ask(source, held)
        .thenComposeAsync(
            offer -> {
              primary = offer.from();
              this.doubted |= offer.doubtful();
              Rr theirs = offer.soa();
              boolean same = isSame(Serials.of(theirs), Serials.of(held));
              boolean equal = same && Arrays.equals(theirs.data(), held.data());
              if (this.doubted || (!equal && (same || source.catalog()))) {
                return takeWhole();
              }
              return equal ? confirm(held, audited, prompted) : takeNewer(held, audited);
            },
            replica.loop());
  }

  private CompletableFuture<Boolean> confirm(Rr held, boolean audited, boolean prompted) {
    if (audited) {
      if (!source.catalog()) {
        heldSteps.watch(held, primary);
      }
      return audit(held, _ -> completedFuture(true));
    }
    return (prompted ? compareLastStep() : completedFuture(Finding.SAME))
        .thenComposeAsync(
            finding -> {
              unverified = finding != Finding.SAME;
              return finding == Finding.DIFFERS
                  ? confirm(held, true, false)
                  : completedFuture(true);
            },
            replica.loop());
  }

  /**
   * An IXFR is put on our records only once the primary's last step or its whole copy shows that
   * both have one history. The exception is a primary that never gives a copy.
   */
  private CompletableFuture<Boolean> takeNewer(Rr held, boolean audited) {
    return compareLastStep()
        .thenComposeAsync(
            finding -> {
              doubted = finding == Finding.DIFFERS;
              if (doubted) {
                return takeWhole();
              }
              if (finding == Finding.SAME && !audited) {
                return takeChanges(held);
              }
              heldSteps.watch(held, primary);
              return heldSteps
                  .fetch(apex, offers.soas)
                  .thenComposeAsync(
                      _ -> audit(held, failure -> takeUncompared(held, finding, failure)),
                      replica.loop());
            },
            replica.loop());
  }

  /** Goes on after a copy has failed, unless a later check may get one that is needed. */
  private CompletableFuture<Boolean> takeUncompared(Rr held, Finding finding, Throwable failure) {
    if (finding == Finding.SAME) {
      return takeChanges(held);
    }
    if (offers.forCopies.waitsOut(apex, failure, replica.loop().nanos())) {
      return CompletableFuture.failedFuture(failure);
    }
    return heldSteps
        .fetch(apex, offers.soas)
        .thenComposeAsync(
            current -> {
              List<Delta> steps = heldSteps.after(held);
              return current && !steps.isEmpty()
                  ? orWhole(advance(Serials.of(held), steps, true))
                  : takeChanges(held);
            },
            replica.loop());
  }

  private CompletableFuture<Finding> compareLastStep() {
    return source.catalog()
        ? completedFuture(Finding.SAME)
        : LastSteps.compare(
            client, primary.first(), upstream.zones.get(apex), upstream.zones.lastStep(apex));
  }

  /** Whether a failure is the trouble of this island's own log, and not the primary's. */
  static boolean isOurs(Throwable failure) {
    return isRefusal(failure, Refusal.Reason.UNAVAILABLE);
  }

  /** Compares the zone whole, after taking each serial up to that of the copy. */
  private CompletableFuture<Boolean> audit(
      Rr held, Function<Throwable, CompletableFuture<Boolean>> withoutCopy) {
    CompletableFuture<Zone> copying = copy();
    return copying
        .handle((_, failure) -> failure != null)
        .thenComposeAsync(
            failed -> {
              if (failed) {
                Throwable failure = copying.exceptionNow();
                LOG.warn(
                    "{} cannot be compared with its primary's copy: {}",
                    apex,
                    DnsClient.explain(failure));
                return withoutCopy.apply(failure);
              }
              offers.forCopies.forget(apex);
              Zone theirs = copying.resultNow();
              return catchUp(theirs, RETRIES)
                  .thenComposeAsync(
                      _ -> adopt(theirs, serial(theirs) == Serials.of(held)), replica.loop());
            },
            replica.loop());
  }

  /**
   * Takes each serial before that of the copy. They are left to the copy only if the primary's IXFR
   * does not lead from our records to it, or {@linkplain #requireNoIxfr cannot be had}.
   */
  private CompletableFuture<Boolean> catchUp(Zone theirs, int retries) {
    Zone ours = source.catalog() ? null : upstream.zones.get(apex);
    if (ours == null
        || !Serials.isNewer(serial(theirs), serial(ours))
        || serial(theirs) == serial(ours) + 1) {
      return completedFuture(false);
    }
    Rr held = requireNonNull(ours.soa());
    return inBackground(() -> new Goal(ours, theirs, true))
        .thenComposeAsync(goal -> stepTowards(ours, goal), replica.loop())
        .exceptionallyAsync(
            failure -> {
              requireNoIxfr(failure, retries > 0);
              return Steps.FAILED;
            },
            replica.loop())
        .thenComposeAsync(
            steps -> {
              if (steps == Steps.FAILED && retries > 0) {
                return offers
                    .ask(source, held)
                    .thenComposeAsync(_ -> catchUp(theirs, retries - 1), replica.loop());
              }
              return steps == Steps.SOME ? catchUp(theirs, RETRIES) : completedFuture(false);
            },
            replica.loop());
  }

  /**
   * Ends the check if a later one may get the IXFR that has failed, since the copy would skip its
   * serials.
   *
   * @param retried whether this check will ask again
   */
  private void requireNoIxfr(Throwable failure, boolean retried) {
    if (forbidsCopy(failure)) {
      throw new CompletionException(Failures.cause(failure));
    }
    if (!retried
        && !upstream.zones.maySkip(apex)
        && offers.forChanges.waitsOut(apex, failure, replica.loop().nanos())) {
      throw new Stuck(failure);
    }
  }

  /** Takes the held steps if the copy bears them out, and otherwise asks for an IXFR. */
  private CompletableFuture<Steps> stepTowards(Zone ours, Goal goal) {
    Rr held = requireNonNull(ours.soa());
    boolean fallShort = !heldSteps.after(held).isEmpty() && heldUpTo(held, goal).isEmpty();
    return (fallShort ? heldSteps.fetch(apex, offers.soas) : completedFuture(false))
        .thenApplyAsync(_ -> heldUpTo(held, goal), replica.loop())
        .thenComposeAsync(
            steps ->
                !steps.isEmpty() && goal.isMetBy(steps)
                    ? step(ours, new Route(ours, steps.subList(0, steps.size() - 1)).steps())
                        .thenApply(_ -> Steps.ALL)
                    : completedFuture(ours)
                        .thenComposeAsync(_ -> askTowards(ours, goal), replica.loop()),
            replica.background());
  }

  /** The held steps up to the copy's serial, or none if they miss it. */
  private List<Delta> heldUpTo(Rr held, Goal goal) {
    List<Delta> steps = heldSteps.after(held);
    int last = steps.stream().map(Delta::serial).toList().indexOf(Serials.of(goal.soa));
    return steps.subList(0, last + 1);
  }

  /** Takes one IXFR's deltas. Unless they reach the copy, they end at an admissible serial. */
  private CompletableFuture<Steps> askTowards(Zone ours, Goal goal) {
    return changesAfter(requireNonNull(ours.soa()), reader -> reader.towards(goal))
        .thenComposeAsync(
            result ->
                switch (result) {
                  case Deltas all ->
                      step(ours, new Route(ours, all.deltas()).steps()).thenApply(_ -> Steps.ALL);
                  case FirstDeltas some -> stepPartWay(ours, some);
                  case LargeDelta large when large.left() > 0 -> stepPartWay(ours, large);
                  default -> completedFuture(Steps.ALL);
                },
            replica.background());
  }

  private CompletableFuture<Steps> stepPartWay(Zone ours, FirstDeltas some) {
    List<Delta> steps = new Route(ours, some.deltas()).stepsToRest();
    return steps.isEmpty() ? passOver(some.left()) : step(ours, steps).thenApply(_ -> Steps.SOME);
  }

  private CompletableFuture<Steps> stepPartWay(Zone ours, LargeDelta large) {
    try {
      return stage(ours, large.version().after(ours), false).thenApply(_ -> Steps.SOME);
    } catch (Refusal _) {
      return passOver(large.left());
    }
  }

  /** Leaves refused serials to the copy, if of those that are left after them it skips none. */
  private static CompletableFuture<Steps> passOver(int left) {
    if (left > 1) {
      throw new Stuck(
          new Refusal(
              Refusal.Reason.TOO_LARGE,
              "its next serial breaks a rule, and the changes that mend it need more heap; raise -Xmx"));
    }
    return completedFuture(Steps.ALL);
  }

  /**
   * Makes one step to a whole version, without holding the difference on the heap. If no
   * transaction may hold it, the version takes the zone's place as a new copy.
   */
  private CompletableFuture<Boolean> stage(Zone ours, Zone next, boolean current) {
    heap.release();
    return inBackground(() -> new DifferenceParts(ours, next, advances.room()).fitTransaction())
        .thenCompose(
            fits ->
                fits
                    ? inBackground(() -> advances.series(ours, next, current))
                        .thenCompose(series -> CommandSeries.propose(replica, series))
                        .thenApply(_ -> false)
                    : copies.supersede(serial(ours), next, current ? beganAt : 0));
  }

  private CompletableFuture<Boolean> step(Zone ours, List<Delta> deltas) {
    return inBackground(() -> advances.commands(serial(ours), deltas, false, ours))
        .thenCompose(this::proposeSteps);
  }

  /** Whether the check ends with this failure of an IXFR, and does not turn to the whole copy. */
  private boolean forbidsCopy(Throwable failure) {
    return isOurs(failure)
        || (Failures.cause(failure) instanceof Stuck && !upstream.zones.maySkip(apex));
  }

  private static int serial(Zone zone) {
    return Serials.of(requireNonNull(zone.soa()));
  }

  /** Whether the primary has our serial. False if its serial is newer; any other throws. */
  private static boolean isSame(int theirs, int ours) {
    if (theirs != ours && !Serials.isNewer(theirs, ours)) {
      throw new Behind(RefreshFailure.older(theirs, ours));
    }
    return theirs == ours;
  }

  private CompletableFuture<Boolean> takeChanges(Rr held) {
    return orWhole(takeSteps(held));
  }

  private CompletableFuture<Boolean> orWhole(CompletableFuture<Boolean> stepping) {
    return stepping.exceptionallyComposeAsync(
        failure -> {
          if (forbidsCopy(failure)) {
            return CompletableFuture.failedFuture(failure);
          }
          LOG.info(
              "IXFR of {} from {} failed, so trying AXFR: {}",
              apex,
              source.primary(),
              DnsClient.explain(failure));
          return takeWhole();
        },
        replica.loop());
  }

  /** Takes as many IXFRs as the heap makes necessary. */
  private CompletableFuture<Boolean> takeSteps(Rr held) {
    return changesAfter(held, UnaryOperator.identity())
        .thenComposeAsync(
            result ->
                switch (result) {
                  case NothingNewer _, Undone _ ->
                      throw DnsClient.unsound("its IXFR has nothing newer, though its SOA has");
                  case Whole whole -> adopt(whole.zone(), false);
                  case Deltas all -> advance(Serials.of(held), all.deltas(), true);
                  case FirstDeltas some -> advance(Serials.of(held), some.deltas(), false);
                  case LargeDelta large -> advance(Serials.of(held), large);
                },
            replica.loop());
  }

  private CompletableFuture<Boolean> takeWhole() {
    return copy()
        .thenComposeAsync(
            theirs ->
                beginAsHandedOver(theirs, true)
                    .thenComposeAsync(_ -> catchUp(theirs, RETRIES), replica.loop())
                    .thenComposeAsync(_ -> adopt(theirs, false), replica.loop()),
            replica.loop());
  }

  /**
   * Begins a zone that has moved here with the version that its deed names, so that its subscribers
   * skip no serial. That version is worked out from the copy and the primary's IXFR. The copy comes
   * first only if that IXFR does not lead back there, or {@linkplain #requireNoIxfr cannot be had}.
   */
  private CompletableFuture<Boolean> beginAsHandedOver(Zone theirs, boolean firstTry) {
    OptionalInt last = source.catalog() ? OptionalInt.empty() : upstream.zones.handedOverAt(apex);
    if (last.isEmpty() || !Serials.isNewer(serial(theirs), last.getAsInt())) {
      return completedFuture(false);
    }
    Rr from = Serials.with(requireNonNull(theirs.soa()), last.getAsInt());
    return changesAfter(from, reader -> reader.backFrom(theirs))
        .thenComposeAsync(
            result ->
                result instanceof Undone undone
                    ? beginUnconfirmed(undone.version().before(theirs))
                    : completedFuture(false),
            replica.background())
        .exceptionallyComposeAsync(
            failure -> {
              requireNoIxfr(failure, firstTry);
              return firstTry
                  ? ask(source, from)
                      .thenComposeAsync(_ -> beginAsHandedOver(theirs, false), replica.loop())
                  : completedFuture(false);
            },
            replica.loop());
  }

  private CompletableFuture<Boolean> beginUnconfirmed(Zone earlier) {
    return completedFuture(earlier)
        .thenComposeAsync(
            _ ->
                upstream.zones.objection(earlier) == null
                    ? copies.install(earlier, 0)
                    : completedFuture(false),
            replica.loop());
  }

  private CompletableFuture<Zone> copy() {
    copied = true;
    return copyFrom(primary, source);
  }

  private CompletableFuture<Offers.Offer> ask(Source zone, @Nullable Rr held) {
    return zone.catalog()
        ? upstream.catalogs.read(zone, () -> offerOf(zone, held), Offers.Offer::serial)
        : offerOf(zone, held);
  }

  /** After a restore, either of two addresses may lag behind what was shown, so both must reply. */
  private CompletableFuture<Offers.Offer> offerOf(Source zone, @Nullable Rr held) {
    Name restored = zone.primary().second() == null ? null : upstream.unconfirmedSinceRestore(zone);
    return (restored == null ? offers.ask(zone, held) : offers.askBoth(zone, held))
        .thenApply(
            offer -> {
              if (restored != null && offer.unheard() != null) {
                throw new CompletionException(
                    new IOException(
                        "%s gives no serial, and the other address may lag behind what was served before the restore. Bring that address back, or go on without it by `interisland rewind %s`"
                            .formatted(offer.unheard(), restored)));
              }
              if (zone.equals(source)) {
                unheard = offer.unheard();
                offered = offer;
              }
              return offer;
            });
  }

  /** Chooses the addresses for a first copy. Only after a restore does that need their SOAs. */
  private CompletableFuture<Server> newestFirst(Source zone) {
    if (zone.primary().second() == null) {
      return completedFuture(zone.primary());
    }
    CompletableFuture<Server> newest = ask(zone, null).thenApply(Offers.Offer::from);
    return upstream.unconfirmedSinceRestore(zone) != null
        ? newest
        : newest.exceptionallyCompose(
            failure -> isOurs(failure) ? newest : completedFuture(zone.primary()));
  }

  private CompletableFuture<Zone> copyOf(Source zone) {
    return newestFirst(zone).thenCompose(addresses -> copyFrom(addresses, zone));
  }

  private CompletableFuture<Zone> copyFrom(Server addresses, Source zone) {
    return zone.catalog()
        ? upstream.catalogs.read(zone, () -> transfer(addresses, zone), Check::serial)
        : transfer(addresses, zone);
  }

  private CompletableFuture<Zone> transfer(Server addresses, Source zone) {
    Message query = client.newQuery(zone.apex(), Type.AXFR);
    return failover
        .ask(addresses, address -> read(address, query, reader(zone, OptionalInt.empty())))
        .thenApply(
            result -> {
              Zone whole = ((Whole) result).zone();
              if (zone.equals(source)) {
                copy = whole;
              }
              return whole;
            });
  }

  /** The primary's whole version, whatever its serial. */
  CompletableFuture<Zone> anyCopy() {
    return copy != null
        ? completedFuture(copy)
        : transfer(offered == null ? primary : offered.from(), source);
  }

  /** Asks for an IXFR. It fails as {@link Stuck} if deltas began, and broke off or did not fit. */
  private CompletableFuture<Result> changesAfter(Rr held, UnaryOperator<TransferReader> aim) {
    Message query = SoaQueries.ixfr(client, held);
    AtomicReference<@Nullable Stuck> stuck = new AtomicReference<>();
    return failover
        .ask(
            primary,
            address -> {
              var reader = aim.apply(reader(source, OptionalInt.of(Serials.of(held))));
              return read(address, query, reader)
                  .whenComplete(
                      (_, failure) -> {
                        if (failure == null) {
                          offers.forChanges.forget(apex);
                        } else if (reader.isIncremental()
                            && !isRefusal(failure, Refusal.Reason.INVALID)) {
                          stuck.set(new Stuck(failure));
                        }
                      });
            })
        .exceptionallyCompose(
            failure -> CompletableFuture.failedFuture(requireNonNullElse(stuck.get(), failure)));
  }

  private static boolean isRefusal(Throwable failure, Refusal.Reason reason) {
    return Failures.cause(failure) instanceof Refusal refusal && refusal.reason() == reason;
  }

  private TransferReader reader(Source zone, OptionalInt from) {
    heap.release();
    return new TransferReader(zone.apex(), from, heap, replica.background());
  }

  private CompletableFuture<Result> read(Server address, Message query, TransferReader reader) {
    return client.stream(address, query, reader::read).thenApply(_ -> reader.result());
  }

  /**
   * Takes the primary's whole copy. An audit that finds no difference needs no command of its own.
   */
  private CompletableFuture<Boolean> adopt(Zone theirs, boolean audit) {
    if (source.catalog()) {
      return inBackground(() -> CatalogZone.members(theirs, source))
          .thenComposeAsync(
              members -> enrol(requireNonNull(theirs.soa()), members), replica.loop());
    }
    Zone ours = upstream.zones.get(apex);
    String objection = upstream.zones.objection(theirs);
    if (objection != null) {
      throw new Behind(objection);
    }
    boolean afresh =
        ours == null
            || (upstream.zones.isRewound(apex) && !Serials.isNewer(serial(theirs), serial(ours)));
    if (afresh) {
      return copies.install(theirs, beganAt);
    }
    return inBackground(() -> replace(requireNonNull(ours), theirs, audit))
        .thenCompose(
            commands -> commands.isEmpty() ? completedFuture(true) : proposeSteps(commands))
        .exceptionallyCompose(
            failure ->
                isRefusal(failure, Refusal.Reason.TOO_LARGE)
                        && serial(theirs) != serial(requireNonNull(ours))
                    ? stage(ours, theirs, true)
                    : CompletableFuture.failedFuture(failure));
  }

  private List<Supplier<UpstreamCommand>> replace(Zone ours, Zone theirs, boolean audit) {
    Rr soa = requireNonNull(ours.soa());
    boolean same = isSame(serial(theirs), Serials.of(soa));
    heap.release();
    Optional<Delta> delta = ZoneDifference.between(ours, theirs, heap::hold);
    if (same) {
      delta = delta.filter(difference -> !isSpelling(difference, soa, theirs));
    }
    if (same && delta.isPresent()) {
      throw new Behind(RefreshFailure.DIFFERENT);
    }
    if (delta.isPresent()) {
      return advances.commands(Serials.of(soa), List.of(delta.get()), true, ours);
    }
    return audit ? List.of() : List.of(() -> advances.advance(Serials.of(soa), List.of(), true));
  }

  /** Whether only TTLs and the case of names differ, which a sound IXFR may leave out. */
  private static boolean isSpelling(Delta difference, Rr soa, Zone theirs) {
    return soa.folded().sameData(requireNonNull(theirs.soa()).folded())
        && essence(difference.deletes()).equals(essence(difference.adds()));
  }

  private static Set<Rr> essence(List<Rr> records) {
    return records.stream().map(Rr::essence).collect(Collectors.toSet());
  }

  private CompletableFuture<Boolean> advance(int from, List<Delta> deltas, boolean current) {
    Zone ours = upstream.zones.get(apex);
    Rr reached = deltas.getLast().soa();
    return inBackground(
            () -> {
              var admitting =
                  SharedWork.begin(
                      replica.background(), () -> new IxfrAdmission(apex, ours).admit(deltas));
              try {
                return advances.commands(from, deltas, current, ours);
              } finally {
                var _ = admitting.result();
              }
            })
        .thenCompose(this::proposeSteps)
        .thenComposeAsync(
            _ -> current ? completedFuture(false) : takeSteps(reached), replica.loop());
  }

  private CompletableFuture<Boolean> advance(int from, LargeDelta large) {
    Zone ours = upstream.zones.get(apex);
    if (ours == null || serial(ours) != from) {
      throw FollowedZones.overtaken();
    }
    boolean current = large.left() == 0;
    return inBackground(() -> large.version().after(ours))
        .thenCompose(next -> stage(ours, next, current).thenApply(_ -> requireNonNull(next.soa())))
        .thenComposeAsync(
            reached -> current ? completedFuture(false) : takeSteps(reached), replica.loop());
  }

  private CompletableFuture<Boolean> enrol(Rr soa, SortedMap<Name, Source> members) {
    if (upstream.catalogs.isOutdated(apex, Serials.of(soa))) {
      throw FollowedZones.overtaken();
    }
    Enrolment enrolment = new Enrolment(upstream, source);
    List<UpstreamCommand> commands =
        enrolment.commands(soa, new TreeMap<>(members), beganAt, rounds.isTaken());
    if (enrolment.possibleHeirs.isEmpty()) {
      return proposeInTurn(commands);
    }
    if (!rounds.isTaken()) {
      SecondLook look =
          new SecondLook(replica, upstream, this::ask, this::copyOf, source, enrolment.leaving);
      return rounds
          .afterChecksOf(enrolment.possibleHeirs)
          .thenCompose(_ -> look.requireStillGone(soa))
          .thenCompose(_ -> proposeInTurn(commands))
          .exceptionallyComposeAsync(
              failure ->
                  proposeInTurn(
                          Failures.cause(failure) instanceof SecondLook.Unsure
                              ? new Enrolment(upstream, source)
                                  .commands(soa, members, beganAt, true)
                              : List.of())
                      .thenCompose(_ -> CompletableFuture.failedFuture(failure)),
              replica.loop());
    }
    rounds.queue(apex);
    return proposeInTurn(commands)
        .thenComposeAsync(
            _ -> {
              rounds.checked(apex, turn);
              return CompletableFuture.failedFuture(FollowedZones.overtaken());
            },
            replica.loop());
  }

  /** Each of these checks that it follows the last, so several may be under way. */
  private CompletableFuture<Boolean> proposeSteps(List<Supplier<UpstreamCommand>> commands) {
    return CommandSeries.propose(
            replica, index -> index < commands.size() ? commands.get(index).get() : null)
        .thenApply(_ -> false);
  }

  private CompletableFuture<Boolean> proposeInTurn(Collection<UpstreamCommand> commands) {
    CompletableFuture<?> done = completedFuture(false);
    for (UpstreamCommand command : commands) {
      done = done.thenComposeAsync(_ -> replica.propose(command), replica.loop());
    }
    return done.thenApply(_ -> false);
  }

  private <T> CompletableFuture<T> inBackground(Supplier<T> work) {
    return CompletableFuture.supplyAsync(work, replica.background());
  }
}
