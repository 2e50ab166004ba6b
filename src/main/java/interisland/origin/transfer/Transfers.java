package interisland.origin.transfer;

import static java.util.Objects.requireNonNull;

import interisland.base.health.Failures;
import interisland.base.health.Refusal;
import interisland.base.heap.HeapBudget;
import interisland.base.time.Loop;
import interisland.cluster.state.View;
import interisland.cluster.state.Views;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.origin.zones.HeapShare;
import interisland.zone.Head;
import interisland.zone.OldVersions;
import interisland.zone.RecordBatch;
import interisland.zone.Zone;
import interisland.zone.journal.Ledger;
import interisland.zone.journal.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.SOARecord;
import org.xbill.DNS.Section;
import org.xbill.DNS.Type;

/** Serves AXFR and IXFR of any zone held whole, each from the one view that the fence gave it. */
public final class Transfers {
  static final int MAX_AT_ONCE = 64;

  /** How much history one task of the state loop reads. */
  private static final int PIECE_BYTES = 128 << 10;

  /** All that a transfer keeps of its zone, so that {@link OldVersions} can let go of the table. */
  private record Version(Name apex, Head head, Rr soa, OldVersions.Reading<RecordBatch> records) {
    static Version of(Zone zone) {
      return new Version(
          zone.apex(),
          zone.head(),
          requireNonNull(zone.soa()),
          OldVersions.PROCESS.read(zone, zone.recordsInAnyOrder().iterator()));
    }
  }

  private final Views views;
  private final Ledger ledger;
  private final BiPredicate<Name, Integer> reused;
  private final Executor stateLoop;
  private final Executor background;
  private final TransferPlaces places;
  private final TransferRoom room;
  private final ServedClients clients = new ServedClients();

  /**
   * @param reused whether a zone's serial may have stood for other records. It runs on the state
   *     loop
   */
  public Transfers(
      Views views,
      Ledger ledger,
      BiPredicate<Name, Integer> reused,
      Loop stateLoop,
      Executor background) {
    this.reused = reused;
    this.views = views;
    this.ledger = ledger;
    this.stateLoop = stateLoop;
    this.background = background;
    room = new TransferRoom(HeapBudget.PROCESS, stateLoop);
    places = new TransferPlaces(stateLoop, MAX_AT_ONCE);
  }

  /** On the state loop. The listener hears of each zone that was turned away and now has room. */
  public void onRoom(Consumer<Name> listener) {
    places.onRoom = listener;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // the nested future is flattened at once
  CompletableFuture<?> serve(KeyedRequest request) {
    OptionalInt serial = clientSerial(request);
    return views
        .read()
        .thenApply(view -> Version.of(wholeZone(view, request.apex())))
        .thenComposeAsync(
            zone ->
                places
                    .take(zone.apex())
                    .thenCompose(
                        _ ->
                            CompletableFuture.completedFuture(zone)
                                .thenComposeAsync(_ -> serve(request, zone, serial), background)
                                .whenCompleteAsync((_, failure) -> leave(zone, failure), stateLoop))
                    .whenComplete((_, _) -> zone.records().close()),
            stateLoop)
        .handleAsync(
            (_, failure) ->
                failure == null ? CompletableFuture.completedFuture(true) : request.fail(failure),
            background)
        .thenCompose(sent -> sent);
  }

  private void leave(Version zone, @Nullable Throwable failure) {
    places.leave();
    if (failure != null
        && Failures.cause(failure) instanceof Refusal refusal
        && refusal.reason() == Refusal.Reason.TOO_MANY) {
      places.turnAway(zone.apex());
    }
  }

  private CompletableFuture<?> serve(KeyedRequest request, Version zone, OptionalInt serial) {
    if (serial.isEmpty()) {
      return send(request, zone, everything(zone));
    }
    int theirs = serial.getAsInt();
    if (theirs == Serials.of(zone.soa()) || !request.replies().streams()) {
      return sendSoa(request, zone);
    }
    return CompletableFuture.supplyAsync(() -> sequenceOf(request, zone, theirs), stateLoop)
        .thenComposeAsync(from -> catchUp(request, zone, theirs, from), background);
  }

  private CompletableFuture<?> catchUp(
      KeyedRequest request, Version zone, int serial, OptionalLong from) {
    if (from.isPresent()) {
      zone.records().close();
      return send(request, zone, new History(zone, from.getAsLong()));
    }
    return Serials.isNewer(serial, Serials.of(zone.soa()))
        ? sendSoa(request, zone)
        : send(request, zone, everything(zone));
  }

  private CompletableFuture<?> send(KeyedRequest request, Version zone, Transfer.Source source) {
    return new Transfer(request, zone.soa(), source, background, room).start();
  }

  private static CompletableFuture<?> sendSoa(KeyedRequest request, Version zone) {
    TransferPacker packer = new TransferPacker(request);
    packer.add(zone.soa());
    return request.send(packer.take());
  }

  /** The serial that an IXFR starts from. Empty for an AXFR. */
  private static OptionalInt clientSerial(KeyedRequest request) {
    if (request.message().getQuestion().getType() == Type.AXFR) {
      if (!request.replies().streams()) {
        throw new Refusal(Refusal.Reason.INVALID, "AXFR needs TCP");
      }
      return OptionalInt.empty();
    }
    List<org.xbill.DNS.Record> authority = request.message().getSection(Section.AUTHORITY);
    if (authority.size() == 1
        && authority.getFirst() instanceof SOARecord soa
        && Name.of(soa.getName()).equals(request.apex())) {
      return OptionalInt.of((int) soa.getSerial());
    }
    throw new Refusal(Refusal.Reason.INVALID, "IXFR needs the zone's SOA in the authority section");
  }

  private static Zone wholeZone(View view, Name apex) {
    Zone zone = view.zones().get(apex);
    if (zone == null || !zone.whole()) {
      throw new Refusal(Refusal.Reason.NOT_FOUND, "this island does not hold " + apex + " whole");
    }
    if (zone.info().withheld()) {
      throw new Refusal(Refusal.Reason.UNAVAILABLE, apex + " is still catching up with its origin");
    }
    return zone;
  }

  private static Transfer.Source everything(Version zone) {
    return () -> CompletableFuture.completedFuture(zone.records().next().map(Transfer.Piece::of));
  }

  /** Where a serial lies in the history that leads to this version. On the state loop. */
  private OptionalLong sequenceOf(KeyedRequest request, Version zone, int serial) {
    if (!isInHistory(zone) || reused.test(zone.apex(), serial)) {
      return OptionalLong.empty();
    }
    OptionalLong found = ledger.sequenceOf(zone.apex(), serial);
    boolean usable =
        found.isPresent()
            && found.getAsLong() >= ledger.oldestSequence(zone.apex())
            && found.getAsLong() < zone.head().sequence();
    return usable && clients.mayTrySteps(request, serial, Serials.of(zone.soa()))
        ? found
        : OptionalLong.empty();
  }

  /**
   * False if the zone has since been removed or replaced, or its history dropped. On the state
   * loop.
   */
  private boolean isInHistory(Version zone) {
    Zone now = views.latest().zones().get(zone.apex());
    long sequence = zone.head().sequence();
    return now != null
        && now.whole()
        && sequence <= now.head().sequence()
        && sequence >= ledger.oldestSequence(zone.apex())
        && ledger.headAt(zone.apex(), sequence).equals(zone.head());
  }

  /**
   * Every step from a sequence up to a version, none merged. A piece stays as it was stored, and is
   * made in the task that reads it, so that it is charged before the next is read.
   */
  private final class History implements Transfer.Source {
    private final Version zone;
    private long reached;

    /** The next step if it has pieces. They are read twice: for deletions, then for additions. */
    private @Nullable Step large;

    private int piecesRead;

    History(Version zone, long from) {
      this.zone = zone;
      this.reached = from;
    }

    @Override
    public CompletableFuture<Optional<Transfer.Piece>> next() {
      if (reached == zone.head().sequence()) {
        return CompletableFuture.supplyAsync(this::end, stateLoop);
      }
      Step step = large;
      if (step != null) {
        return CompletableFuture.supplyAsync(() -> records(step, readPiece(step)), stateLoop);
      }
      return CompletableFuture.supplyAsync(() -> records(read()), stateLoop);
    }

    private List<Step> read() {
      List<Step> steps = ledger.history(zone.apex(), reached, PIECE_BYTES);
      require(!steps.isEmpty() && steps.getFirst().sequence() == reached + 1);
      return steps;
    }

    private Step readPiece(Step step) {
      Step piece = ledger.piece(zone.apex(), step.sequence(), piecesRead % step.pieces());
      require(piece != null);
      return requireNonNull(piece);
    }

    /** The closing SOA makes the client commit, so it goes only if the history stayed the same. */
    private Optional<Transfer.Piece> end() {
      require(isInHistory(zone));
      return Optional.empty();
    }

    private static void require(boolean unbroken) {
      if (!unbroken) {
        throw new Refusal(
            Refusal.Reason.CONFLICT, "the history was dropped during the transfer; ask again");
      }
    }

    private Optional<Transfer.Piece> records(Step step, Step piece) {
      piecesRead++;
      List<Iterable<Rr>> runs = new ArrayList<>();
      runs.add(piecesRead <= step.pieces() ? piece.deletes() : piece.adds());
      if (piecesRead == step.pieces()) {
        runs.add(List.of(step.soa()));
      } else if (piecesRead == 2 * step.pieces()) {
        large = null;
        reached = step.sequence();
      }
      return Optional.of(Transfer.Piece.of(runs, piece.stored().length));
    }

    private Optional<Transfer.Piece> records(List<Step> steps) {
      if (steps.getFirst().pieces() > 0) {
        large = steps.getFirst();
        piecesRead = 0;
        return Optional.of(Transfer.Piece.of(List.of(large.soaBefore())));
      }
      List<Iterable<Rr>> runs = new ArrayList<>();
      long heapBytes = 0;
      for (Step step : steps) {
        if (step.sequence() <= zone.head().sequence()) {
          runs.add(List.of(step.soaBefore()));
          runs.add(step.deletes());
          runs.add(List.of(step.soa()));
          runs.add(step.adds());
          heapBytes += step.stored().length + 2 * HeapShare.bytesOf(step.soaBefore());
          reached = step.sequence();
        }
      }
      return Optional.of(Transfer.Piece.of(runs, heapBytes));
    }
  }
}
