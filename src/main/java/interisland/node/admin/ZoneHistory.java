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
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Reads a zone's history from a call's thread, a page at a time. Every method may block. */
public record ZoneHistory(Reader state, Ledger ledger, Name apex) {
  /** Reads on the state loop. */
  public interface Reader {
    <T> T read(Supplier<T> reading);
  }

  private static final int PAGE_BYTES = 256 << 10;

  long oldest() {
    return state.read(() -> ledger.oldestSequence(apex));
  }

  /** Empty unless the history has this very version. */
  OptionalLong sequenceOf(Base version) {
    return state.read(
        () ->
            ledger.sequenceOf(apex, version.serial()).stream()
                .filter(sequence -> sequence >= ledger.oldestSequence(apex))
                .filter(
                    sequence ->
                        version.isSameVersion(
                            Base.of(version.serial(), ledger.headAt(apex, sequence))))
                .findFirst());
  }

  /**
   * The first that a search finds in the edits after one sequence, up to another. A large
   * transaction's come piece by piece.
   */
  <T> Optional<T> firstIn(long from, long to, Function<Delta, Optional<T>> search) {
    for (long next = from; next < to; ) {
      for (Step step : page(next, to).orElseThrow(ZoneHistory::dropped)) {
        for (int index = 0; index <= step.pieces(); index++) {
          Optional<T> found =
              search.apply((index < step.pieces() ? piece(step, index) : step).delta());
          if (found.isPresent()) {
            return found;
          }
        }
        next++;
      }
    }
    return Optional.empty();
  }

  /** The transactions after one sequence, up to another, as far as they are kept. */
  Stream<Step> steps(long from, long to) {
    Deque<Step> page = new ArrayDeque<>();
    return LongStream.range(from, to)
        .mapToObj(
            at -> {
              if (page.isEmpty()) {
                page(at, to).ifPresent(page::addAll);
              }
              return Optional.ofNullable(page.poll());
            })
        .takeWhile(Optional::isPresent)
        .map(Optional::orElseThrow);
  }

  private Optional<List<Step>> page(long from, long to) {
    List<Step> page = state.read(() -> ledger.history(apex, from, PAGE_BYTES));
    return page.isEmpty() ? Optional.empty() : Optional.of(page.stream().limit(to - from).toList());
  }

  /** The known authors of the transactions after one sequence, up to another. */
  Map<Long, Author> authors(long from, long to) {
    return state.read(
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
    return state
        .read(() -> Optional.ofNullable(ledger.piece(apex, step.sequence(), index)))
        .orElseThrow(ZoneHistory::dropped);
  }

  private static Refusal dropped() {
    return new Refusal(Refusal.Reason.CONFLICT, "that history has just been dropped");
  }
}
