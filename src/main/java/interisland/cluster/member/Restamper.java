package interisland.cluster.member;

import interisland.cluster.log.Environment;
import interisland.cluster.log.Incarnation;
import interisland.cluster.log.LogStore;
import interisland.cluster.log.Stamp;
import interisland.cluster.message.Peers;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/**
 * Keeps an older copy of a folder from passing for the present one. About once a second while the
 * log grows, it takes a new {@link Stamp}, which a copy of the files cannot have, and a new {@link
 * Incarnation}, which shows up a snapshot of the whole disk. The raft loop owns it.
 */
final class Restamper {
  private static final int TICKS = 2;

  /** Files that are made together cost the disk little more than one. See journal/idle-sites.md. */
  private static final int MAX_BATCH = 32;

  private final LogStore log;
  private final Environment environment;
  private final Peers peers;
  private final RandomGenerator random;
  private final Consumer<UncheckedIOException> failed;
  private final Queue<Stamp> spares = new ArrayDeque<>();
  private final List<Stamp> spent = new ArrayList<>();
  private long stampedAppends;
  private long notedApplied;
  private int batch;
  private boolean stampDue;
  private int ticks;
  private boolean busy;
  private boolean stopped;

  /** Stamps the log for this start, before anything is said in its name. */
  Restamper(
      LogStore log,
      Environment environment,
      Peers peers,
      RandomGenerator random,
      Consumer<UncheckedIOException> failed) {
    this.log = log;
    this.environment = environment;
    this.peers = peers;
    this.random = random;
    this.failed = failed;
    Stamp first = Stamp.create(environment.disk(), random.nextLong());
    renew(() -> first.apply(environment.disk(), log));
  }

  /** The stamp and the applied position wait a tick for further entries, and share one sync. */
  void tick(long applied) {
    boolean grown = log.appends() != stampedAppends;
    if ((grown || applied > notedApplied) && ++ticks >= TICKS) {
      log.noteApplied(applied);
      notedApplied = applied;
      stampDue = grown;
      ticks = 0;
      stampIfDue();
    }
    log.sync();
  }

  void stop() {
    stopped = true;
  }

  private void stampIfDue() {
    if (!stampDue) {
      return;
    }
    // A change of the folder's owner or mode spoils the spares.
    while (!spares.isEmpty() && !spares.element().isIntact(environment.disk())) {
      spent.add(spares.remove());
    }
    if (!spares.isEmpty()) {
      renew(() -> spent.add(spares.remove().takeOver(environment.disk(), log)));
    }
    if (!busy && spares.size() <= batch / 4) {
      makeSpares();
    }
  }

  /** Batches begin small, so that no stamp waits for a large one. */
  private void makeSpares() {
    busy = true;
    batch = Math.clamp(2L * batch, 1, MAX_BATCH);
    long[] names = LongStream.generate(random::nextLong).limit(batch).toArray();
    List<Stamp> old = List.copyOf(spent);
    spent.clear();
    environment
        .background()
        .execute(
            () -> {
              try {
                old.forEach(stamp -> stamp.delete(environment.disk()));
                List<Stamp> made = Stamp.createAll(environment.disk(), names);
                onLoop(
                    () -> {
                      spares.addAll(made);
                      busy = false;
                      stampIfDue();
                    });
              } catch (UncheckedIOException e) {
                onLoop(() -> failed.accept(e));
              }
            });
  }

  private void renew(Runnable stamping) {
    Incarnation next = log.nextIncarnation(random.nextLong());
    stamping.run();
    peers.speakFor(log, next);
    stampedAppends = log.appends();
    stampDue = false;
  }

  private void onLoop(Runnable work) {
    environment
        .raft()
        .execute(
            () -> {
              try {
                if (!stopped) {
                  work.run();
                }
              } catch (UncheckedIOException e) {
                failed.accept(e);
              }
            });
  }
}
