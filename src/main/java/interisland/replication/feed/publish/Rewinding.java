package interisland.replication.feed.publish;

import static java.util.Objects.requireNonNull;

import interisland.base.health.Refusal;
import interisland.replication.feed.wire.Context;
import interisland.zone.Head;
import interisland.zone.Zone;
import interisland.zone.ZoneEditor;
import interisland.zone.journal.Ledger;
import interisland.zone.journal.Step;
import interisland.zone.journal.Undo;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Builds an earlier version of an own zone, by undoing its history. The state loop reads that a
 * stretch at a time, and all other work is done in the background.
 */
@SuppressWarnings("FutureReturnValueIgnored") // every failure reaches the result
final class Rewinding {
  /** These take 16 MB of the heap. More edits take more passes over the history. */
  private static final int EDITS_A_PASS = 250_000;

  private final Context context;
  private final Zone later;
  private final Head goal;
  private final BooleanSupplier isWanted;
  private final ZoneEditor.Builder builder;
  private final Undo undo;
  private final CompletableFuture<Zone> result = new CompletableFuture<>();

  /** All transactions up to this sequence have been read, and so many pieces of the next. */
  private long sequence;

  private int pieces;

  /**
   * @param isWanted false once the history at the apex may not be that of {@code later}
   */
  Rewinding(Context context, Zone later, Head goal, BooleanSupplier isWanted) {
    this.context = context;
    this.later = later;
    this.goal = goal;
    this.isWanted = isWanted;
    builder = context.editor().newBuilder(later.apex());
    undo = new Undo(builder::add, EDITS_A_PASS);
    sequence = goal.sequence();
  }

  /**
   * Fails with a refusal if the history goes meanwhile, or if the result does not have the goal's
   * digest.
   */
  CompletableFuture<Zone> run() {
    builder.add(next().getFirst().soaBefore());
    proceed();
    return result;
  }

  private void proceed() {
    if (sequence == later.head().sequence()) {
      inBackground(() -> undo.finish(later), this::endPass);
    } else if (!isWanted.getAsBoolean()
        || sequence < context.ledger().oldestSequence(later.apex())) {
      result.completeExceptionally(new Refusal(Refusal.Reason.NOT_FOUND, "its history has gone"));
    } else {
      List<Step> steps = read();
      inBackground(() -> steps.forEach(this::undo), this::proceed);
    }
  }

  private void endPass() {
    if (undo.beginNextPass()) {
      sequence = goal.sequence();
      proceed();
    } else {
      inBackground(() -> result.complete(finish()), () -> {});
    }
  }

  private List<Step> next() {
    return context.ledger().history(later.apex(), sequence, FeedSender.SEGMENT_BYTES).stream()
        .filter(step -> step.sequence() <= later.head().sequence())
        .toList();
  }

  private List<Step> read() {
    List<Step> steps = next();
    if (pieces < steps.getFirst().pieces()) {
      return List.of(requireNonNull(context.ledger().piece(later.apex(), sequence + 1, pieces++)));
    }
    pieces = 0;
    sequence = steps.getLast().sequence();
    return steps;
  }

  private void undo(Step step) {
    step.deletes().forEach(record -> undo.edit(record, true));
    step.adds().forEach(record -> undo.edit(record, false));
  }

  private Zone finish() {
    Ledger.Copy copy = Ledger.Copy.of(builder.finish());
    if (!Arrays.equals(copy.digest(), goal.digest())) {
      throw new Refusal(Refusal.Reason.CONFLICT, "its history does not lead back to that digest");
    }
    return copy.built();
  }

  private void inBackground(Runnable work, Runnable then) {
    CompletableFuture.runAsync(work, context.replica().background())
        .thenRunAsync(then, context.replica().loop())
        .exceptionally(
            failure -> {
              result.completeExceptionally(failure);
              return null;
            });
  }
}
