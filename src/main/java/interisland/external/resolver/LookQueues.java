package interisland.external.resolver;

import static java.util.Objects.requireNonNull;

import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import interisland.external.xfr.Agenda;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/**
 * The names of one way out that await a look. Each kind has places of its own, so that none starves
 * another, and a name is in one queue at a time. The state loop owns it.
 */
final class LookQueues {
  enum Queue {
    NEW(32),
    /** Held names for which an alias waits. */
    TARGET(32),
    USED(32),
    IDLE(16),
    FAILING(32);

    final int namesAtOnce;

    Queue(int namesAtOnce) {
      this.namesAtOnce = namesAtOnce;
    }
  }

  /** As {@link Agenda.Job}, with the window for its queries. */
  interface Job {
    CompletableFuture<Agenda.Next> look(Name name, int failuresInARow, QueryWindow window);
  }

  private record Move(Queue queue, long dueAt) {}

  private final StateContext replica;
  private final BiFunction<Name, Agenda.Next, Queue> sorter;
  private final Map<Queue, Agenda> agendas = new EnumMap<>(Queue.class);
  private final Map<Queue, QueryWindow> windows = new EnumMap<>(Queue.class);

  /** Where the names whose looks are under way go next. */
  private final Map<Name, Move> moves = new LinkedHashMap<>();

  /** The sorter says where a name belongs after a look. */
  LookQueues(
      StateContext replica,
      WayOut way,
      Notes notes,
      Job job,
      BiFunction<Name, Agenda.Next, Queue> sorter) {
    this.replica = replica;
    this.sorter = sorter;
    // By default they together stay under the 150 queries that dnsmasq takes at once.
    windows.put(Queue.NEW, new QueryWindow(replica.loop(), way.scaled(80)));
    windows.put(Queue.TARGET, window(Queue.NEW));
    windows.put(Queue.USED, new QueryWindow(replica.loop(), way.scaled(32)));
    windows.put(Queue.IDLE, window(Queue.USED));
    windows.put(Queue.FAILING, new QueryWindow(replica.loop(), way.scaled(16)));
    for (Queue queue : Queue.values()) {
      agendas.put(
          queue,
          new Agenda(
              replica,
              way.scaled(queue.namesAtOnce),
              notes.newTimetable(),
              (name, failures) ->
                  job.look(name, failures, window(queue))
                      .thenApplyAsync(next -> place(name, queue, next), replica.loop())));
    }
  }

  QueryWindow window(Queue queue) {
    return requireNonNull(windows.get(queue));
  }

  /** Moves a name to a queue, in which it is due by this time. */
  void add(Name name, Queue queue, long dueAt) {
    if (moves.containsKey(name)
        || agendas.values().stream().anyMatch(agenda -> agenda.isUnderWay(name))) {
      moves.merge(
          name, new Move(queue, dueAt), (one, other) -> one.dueAt <= other.dueAt ? one : other);
      return;
    }
    agendas.forEach(
        (kind, agenda) -> {
          if (kind == queue) {
            agenda.add(name, dueAt);
          } else {
            agenda.remove(name);
          }
        });
  }

  void remove(Name name) {
    moves.remove(name);
    agendas.values().forEach(agenda -> agenda.remove(name));
  }

  void run() {
    Map<Name, Move> due = new LinkedHashMap<>(moves);
    moves.clear();
    due.forEach((name, move) -> add(name, move.queue, move.dueAt));
    agendas.values().forEach(Agenda::run);
  }

  void close() {
    agendas.values().forEach(Agenda::close);
    windows.values().forEach(QueryWindow::close);
  }

  private Agenda.Next place(Name name, Queue from, Agenda.Next next) {
    Queue to = sorter.apply(name, next);
    if (to == from || next.equals(Agenda.Next.NEVER)) {
      return next;
    }
    add(name, to, replica.clock().now() + (next.failed() ? Agenda.FIRST_RETRY_MS : next.delayMs()));
    return Agenda.Next.NEVER;
  }
}
