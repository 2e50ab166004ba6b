package interisland.node.admin;

import interisland.base.health.Refusal;
import interisland.dns.Delta;
import interisland.dns.Name;
import interisland.zone.file.Base;
import interisland.zone.journal.Author;
import interisland.zone.journal.Ledger;
import interisland.zone.journal.Step;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Reads a zone's history from a call's thread, a page at a time. Every method may block. */
record ZoneHistory(Orders orders, Ledger ledger, Name apex) {
  private static final int PAGE_BYTES = 256 << 10;

  long oldest() {
    return orders.read(() -> ledger.oldestSequence(apex));
  }

  /** Empty unless the history has this very version. */
  OptionalLong sequenceOf(Base version) {
    return orders.read(
        () ->
            ledger.sequenceOf(apex, version.serial()).stream()
                .filter(sequence -> sequence >= ledger.oldestSequence(apex))
                .filter(
                    sequence ->
                        version.isSameVersion(
                            Base.of(version.serial(), ledger.headAt(apex, sequence))))
                .findFirst());
  }

  /** As {@link #steps}, but visits the edits, and those of a large transaction piece by piece. */
  void edits(long from, long to, Consumer<Delta> visitor) {
    steps(from, to)
        .forEach(
            step -> {
              for (int index = 0; index < step.pieces(); index++) {
                visitor.accept(piece(step, index).delta());
              }
              visitor.accept(step.delta());
            });
  }

  /** The transactions after one sequence, up to another, as far as they are kept. */
  Stream<Step> steps(long from, long to) {
    Deque<Step> page = new ArrayDeque<>();
    return LongStream.range(from, to)
        .mapToObj(
            at -> {
              if (page.isEmpty()) {
                page.addAll(orders.read(() -> ledger.history(apex, at, PAGE_BYTES)));
              }
              return Optional.ofNullable(page.poll());
            })
        .takeWhile(Optional::isPresent)
        .map(Optional::orElseThrow);
  }

  /** The known authors of the transactions after one sequence, up to another. */
  Map<Long, Author> authors(long from, long to) {
    return orders.read(
        () -> {
          Map<Long, Author> authors = new HashMap<>();
          for (long sequence = from + 1; sequence <= to; sequence++) {
            Author author = ledger.author(apex, sequence);
            if (author != null && !author.by().isEmpty()) {
              authors.put(sequence, author);
            }
          }
          return authors;
        });
  }

  /** One piece of a large transaction. */
  Step piece(Step step, int index) {
    return orders
        .read(() -> Optional.ofNullable(ledger.piece(apex, step.sequence(), index)))
        .orElseThrow(
            () -> new Refusal(Refusal.Reason.CONFLICT, "that history has just been dropped"));
  }
}
