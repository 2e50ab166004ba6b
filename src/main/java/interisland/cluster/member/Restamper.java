package interisland.cluster.member;

import interisland.cluster.log.Environment;
import interisland.cluster.log.Incarnation;
import interisland.cluster.log.LogStore;
import interisland.cluster.log.Stamp;
import interisland.cluster.message.Peers;
import java.io.UncheckedIOException;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Keeps an older copy of a folder from passing for the present one. About once a second while the
 * log grows, it takes a new {@link Stamp}, which a copy of the files cannot have, and a new {@link
 * Incarnation}, which shows up a snapshot of the whole disk. The raft loop owns it.
 */
final class Restamper {
  private static final int TICKS = 2;

  private final LogStore log;
  private final Environment environment;
  private final Peers peers;
  private final RandomGenerator random;
  private final Runnable checkFiles;
  private final Consumer<UncheckedIOException> failed;
  private long stampedAppends;
  private int ticks;
  private boolean busy;
  private boolean stopped;

  /**
   * Stamps the log for this start, before anything is said in its name.
   *
   * @param checkFiles runs before each later stamp, and throws if the log's files are gone
   */
  Restamper(
      LogStore log,
      Environment environment,
      Peers peers,
      RandomGenerator random,
      Runnable checkFiles,
      Consumer<UncheckedIOException> failed) {
    this.checkFiles = checkFiles;
    this.log = log;
    this.environment = environment;
    this.peers = peers;
    this.random = random;
    this.failed = failed;
    renew(Stamp.create(environment.disk(), random.nextLong()));
  }

  void tick() {
    if (ticks % TICKS == 0) {
      log.noteApplied();
    }
    log.sync();
    if (++ticks < TICKS || busy || log.appends() == stampedAppends) {
      return;
    }
    checkFiles.run();
    busy = true;
    long name = random.nextLong();
    environment
        .background()
        .execute(
            () -> {
              try {
                Stamp stamp = Stamp.create(environment.disk(), name);
                onLoop(() -> renew(stamp));
              } catch (UncheckedIOException e) {
                onLoop(() -> failed.accept(e));
              }
            });
  }

  void stop() {
    stopped = true;
  }

  private void renew(Stamp stamp) {
    Incarnation next =
        peers.began(log.self()) ? log.nextIncarnation() : log.beginRun(random.nextLong());
    peers.prepare(next);
    stamp.apply(environment.disk(), log);
    peers.speakFor(log, next);
    stampedAppends = log.appends();
    ticks = 0;
    busy = false;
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
