package interisland.external.xfr;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import interisland.base.codec.ByteWriter;
import interisland.base.health.Failures;
import interisland.base.health.Refusal;
import interisland.cluster.state.CommandSeries;
import interisland.cluster.state.StateContext;
import interisland.dns.Delta;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.external.xfr.TransferReader.Deltas;
import interisland.external.xfr.TransferReader.NothingNewer;
import interisland.external.xfr.TransferReader.Result;
import interisland.external.xfr.TransferReader.Whole;
import interisland.origin.zones.HeapShare;
import interisland.origin.zones.ZoneDifference;
import interisland.zone.Zone;
import interisland.zone.delta.CopyCodec;
import interisland.zone.journal.PackedPart;
import interisland.zone.journal.Pieces;
import interisland.zone.journal.Weigher;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.xbill.DNS.Message;
import org.xbill.DNS.Type;

/**
 * One attempt to bring a zone or a catalog up to date: the SOA, then IXFR, then AXFR if that did
 * not do. Its steps run on the state loop, apart from reading, comparing and encoding whole zones.
 */
final class Check {
  private static final Logger LOG = LoggerFactory.getLogger(Check.class);

  /** A command takes deltas up to this many edits. */
  private static final int EDITS_A_COMMAND = 500;

  /** The primary's serial is not one that may follow ours. */
  static final class Behind extends RuntimeException {
    Behind(String cause) {
      super(cause, null, false, false);
    }
  }

  private final StateContext replica;
  private final Upstream upstream;
  private final CatalogRounds rounds;
  private final SoaQueries soas;
  private final HeapShare.Lease heap;
  private final DnsClient client;
  private final Source source;
  private final Name apex;

  /** Whatever the primary says was true at this time or later. */
  final long beganAt;

  /** This check's place among the checks of this node. */
  final long turn;

  /** Whether this check has asked for the whole zone. */
  boolean copied;

  private boolean doubted;

  Check(
      StateContext replica,
      Upstream upstream,
      CatalogRounds rounds,
      SoaQueries soas,
      HeapShare.Lease heap,
      Source source) {
    this.heap = heap;
    this.rounds = rounds;
    this.replica = replica;
    this.upstream = upstream;
    this.soas = soas;
    client = soas.client;
    this.source = source;
    apex = source.apex();
    beganAt = replica.clock().now();
    turn = rounds.nextTurn();
  }

  /**
   * Gives true if the primary merely confirmed the SOA, which the caller must then record.
   *
   * @param held null if the zone has yet to be copied whole
   * @param doubted whether the primary's serials may stand for other records than ours do
   * @param audited whether to compare the zone whole though nothing is in doubt
   */
  CompletableFuture<Boolean> run(@Nullable Rr held, boolean doubted, boolean audited) {
    this.doubted = doubted;
    if (held == null) {
      return takeWhole();
    }
    return soas.ask(source.primary(), held)
        .thenComposeAsync(
            theirs -> {
              boolean same = isSame(Serials.of(theirs), Serials.of(held));
              boolean equal = same && Arrays.equals(theirs.data(), held.data());
              if (doubted || (!equal && (same || source.catalog()))) {
                return takeWhole();
              }
              Supplier<CompletableFuture<Boolean>> usual =
                  () -> equal ? completedFuture(true) : takeChanges(held);
              return audited ? audit(held, usual) : usual.get();
            },
            replica.loop());
  }

  /** Whether a failure is the trouble of this island's own log, and not the primary's. */
  static boolean isOurs(Throwable failure) {
    return Failures.cause(failure) instanceof Refusal refusal
        && refusal.reason() == Refusal.Reason.UNAVAILABLE;
  }

  /**
   * Compares the zone whole, after taking each serial up to that of the copy. A primary that gives
   * no copy is checked in the usual way.
   */
  private CompletableFuture<Boolean> audit(Rr held, Supplier<CompletableFuture<Boolean>> usual) {
    return copy()
        .thenApply(Optional::of)
        .exceptionally(
            failure -> {
              LOG.warn(
                  "{} cannot be compared with its primary's copy: {}",
                  apex,
                  DnsClient.explain(failure));
              return Optional.empty();
            })
        .thenComposeAsync(
            theirs ->
                theirs.isEmpty()
                    ? usual.get()
                    : catchUp(held, Serials.of(requireNonNull(theirs.get().soa())))
                        .thenComposeAsync(_ -> adopt(theirs.get(), true), replica.loop()),
            replica.loop());
  }

  /** Takes the deltas up to a serial, if the primary has them. Otherwise the copy must do. */
  private CompletableFuture<Boolean> catchUp(Rr held, int serial) {
    if (source.catalog() || !Serials.isNewer(serial, Serials.of(held))) {
      return completedFuture(false);
    }
    return transfer(source, SoaQueries.ixfr(client, held), OptionalInt.of(Serials.of(held)))
        .thenComposeAsync(
            result -> {
              List<Delta> all = result instanceof Deltas deltas ? deltas.deltas() : List.of();
              int count = all.stream().map(Delta::serial).toList().indexOf(serial) + 1;
              return advance(Serials.of(held), all.subList(0, count));
            },
            replica.loop())
        .exceptionallyCompose(
            failure ->
                isOurs(failure) ? CompletableFuture.failedFuture(failure) : completedFuture(false));
  }

  /** Whether the primary has our serial. False if its serial is newer; any other throws. */
  private static boolean isSame(int theirs, int ours) {
    if (theirs != ours && !Serials.isNewer(theirs, ours)) {
      throw new Behind(RefreshFailure.older(theirs, ours));
    }
    return theirs == ours;
  }

  private CompletableFuture<Boolean> takeChanges(Rr held) {
    int ours = Serials.of(held);
    return transfer(source, SoaQueries.ixfr(client, held), OptionalInt.of(ours))
        .thenComposeAsync(
            result ->
                switch (result) {
                  case NothingNewer _ ->
                      throw DnsClient.unsound("its IXFR has nothing newer, though its SOA has");
                  case Whole whole -> adopt(whole.zone(), false);
                  case Deltas deltas -> advance(ours, deltas.deltas());
                },
            replica.loop())
        .exceptionallyComposeAsync(
            failure -> {
              if (isOurs(failure)) {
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

  private CompletableFuture<Boolean> takeWhole() {
    return copy().thenComposeAsync(theirs -> adopt(theirs, false), replica.loop());
  }

  private CompletableFuture<Zone> copy() {
    copied = true;
    return copyOf(source);
  }

  private CompletableFuture<Zone> copyOf(Source zone) {
    return transfer(zone, client.newQuery(zone.apex(), Type.AXFR), OptionalInt.empty())
        .thenApply(result -> ((Whole) result).zone());
  }

  private CompletableFuture<Result> transfer(Source zone, Message query, OptionalInt from) {
    return soas.failover.ask(
        zone.primary(),
        address -> {
          heap.release();
          TransferReader reader = new TransferReader(zone.apex(), from, heap, replica.background());
          return client.stream(address, query, reader::read).thenApply(_ -> reader.result());
        });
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
    String objection = ours == null ? upstream.zones.objection(theirs) : null;
    if (objection != null) {
      throw new Behind(objection);
    }
    boolean afresh =
        ours == null
            || (upstream.zones.isRewound(apex)
                && !Serials.isNewer(
                    Serials.of(requireNonNull(theirs.soa())),
                    Serials.of(requireNonNull(ours.soa()))));
    if (afresh) {
      return inBackground(() -> CopyCodec.encodeQuickly(theirs))
          .thenComposeAsync(this::install, replica.loop());
    }
    return inBackground(() -> replace(requireNonNull(ours), theirs, audit))
        .thenCompose(
            commands -> commands.isEmpty() ? completedFuture(true) : proposeInTurn(commands));
  }

  private CompletableFuture<Boolean> install(Iterator<byte[]> parts) {
    return CommandSeries.propose(
            replica,
            parts,
            (index, part, last) ->
                index == 0 && last
                    ? new UpstreamCommand.Install(source, List.of(part), beganAt)
                    : new UpstreamCommand.CopyPart(source, beganAt, index, part, last))
        .thenComposeAsync(
            count -> count == 1 ? completedFuture(false) : installParts(count), replica.loop());
  }

  private CompletableFuture<Boolean> installParts(int count) {
    var command = new UpstreamCommand.InstallParts(source, beganAt, count, beganAt);
    return upstream.zones.copies.built(apex).thenCompose(_ -> proposeInTurn(List.of(command)));
  }

  private List<UpstreamCommand> replace(Zone ours, Zone theirs, boolean audit) {
    Rr soa = requireNonNull(ours.soa());
    boolean same = isSame(Serials.of(requireNonNull(theirs.soa())), Serials.of(soa));
    heap.release();
    Optional<Delta> delta = ZoneDifference.between(ours, theirs, heap);
    if (same && !doubted) {
      delta = delta.filter(difference -> !isSpelling(difference, soa, theirs));
    }
    if (same && delta.isPresent()) {
      throw new Behind(RefreshFailure.DIFFERENT);
    }
    if (delta.isPresent()) {
      return commands(Serials.of(soa), List.of(delta.get()), ours);
    }
    return audit ? List.of() : List.of(advance(Serials.of(soa), List.of(), true));
  }

  /** Whether only TTLs and the case of names differ, which a sound IXFR may leave out. */
  private static boolean isSpelling(Delta difference, Rr soa, Zone theirs) {
    return soa.folded().sameData(requireNonNull(theirs.soa()).folded())
        && essence(difference.deletes()).equals(essence(difference.adds()));
  }

  private static Set<Rr> essence(List<Rr> records) {
    return records.stream().map(Rr::essence).collect(Collectors.toSet());
  }

  private CompletableFuture<Boolean> advance(int from, List<Delta> deltas) {
    Zone ours = upstream.zones.get(apex);
    return inBackground(() -> commands(from, new IxfrAdmission(apex, ours).admit(deltas), ours))
        .thenCompose(this::proposeInTurn);
  }

  /**
   * Puts a few deltas, or a part of one, in each command, so that other commands pass between them.
   */
  private List<UpstreamCommand> commands(int from, List<Delta> deltas, @Nullable Zone ours) {
    List<UpstreamCommand> commands = new ArrayList<>();
    Weigher weigher = new Weigher();
    long[] weights = deltas.stream().mapToLong(delta -> weigh(delta, weigher, ours)).toArray();
    for (int first = 0, next = 0; first < deltas.size(); first = next) {
      int serial = first == 0 ? from : deltas.get(first - 1).serial();
      if (weights[first] > Pieces.BYTES) {
        commands.addAll(parts(serial, deltas.get(next++), next == deltas.size(), ours));
        continue;
      }
      long weight = 0;
      for (int edits = 0;
          edits < EDITS_A_COMMAND && next < deltas.size() && weight + weights[next] <= Pieces.BYTES;
          next++) {
        edits += 1 + deltas.get(next).deletes().size() + deltas.get(next).adds().size();
        weight += weights[next];
      }
      commands.add(advance(serial, deltas.subList(first, next), next == deltas.size()));
    }
    return commands;
  }

  private static long weigh(Delta delta, Weigher weigher, @Nullable Zone ours) {
    long bytes = Pieces.bytes(delta.deletes(), delta.adds());
    return bytes > Pieces.BYTES ? bytes : weigher.weigh(ours, delta.deletes(), delta.adds());
  }

  private List<UpstreamCommand> parts(
      int serial, Delta delta, boolean current, @Nullable Zone ours) {
    boolean follows = ours != null && Serials.of(requireNonNull(ours.soa())) == serial;
    List<Pieces.Part> parts = Pieces.cut(delta.deletes(), delta.adds(), ours);
    List<UpstreamCommand> commands = new ArrayList<>();
    for (Pieces.Part part : parts) {
      boolean last = commands.size() == parts.size() - 1;
      ByteWriter encoded = new ByteWriter();
      delta.soa().write(encoded);
      PackedPart.write(encoded, part, follows ? ours : null);
      var advance =
          new UpstreamCommand.Advance(
              source, serial, encoded.finish(), last && current ? beganAt : 0);
      commands.add(new UpstreamCommand.Part(advance, beganAt, commands.size(), last));
    }
    return commands;
  }

  private UpstreamCommand.Advance advance(int serial, List<Delta> deltas, boolean current) {
    ByteWriter encoded = new ByteWriter();
    deltas.forEach(delta -> delta.write(encoded));
    return new UpstreamCommand.Advance(source, serial, encoded.toBytes(), current ? beganAt : 0);
  }

  private CompletableFuture<Boolean> enrol(Rr soa, SortedMap<Name, Source> members) {
    Enrolment enrolment = new Enrolment(upstream, source);
    List<UpstreamCommand> commands =
        enrolment.commands(soa, new TreeMap<>(members), beganAt, rounds.isTaken());
    if (enrolment.possibleHeirs.isEmpty()) {
      return proposeInTurn(commands);
    }
    if (!rounds.isTaken()) {
      SecondLook look =
          new SecondLook(replica, upstream, soas, this::copyOf, source, enrolment.leaving);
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
