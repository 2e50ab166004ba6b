package interisland.cluster.state;

import interisland.base.health.Alarms;
import interisland.base.store.Store;
import interisland.base.time.Loop;
import interisland.base.time.MissionClock;
import interisland.cluster.log.ReplicatedLog;
import interisland.zone.ZoneEditor;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** What a subject has of its node. The state is the state loop's; the rest suits any thread. */
public interface StateContext {
  String island();

  /** Rises each time that the island is founded or restored. */
  long epoch();

  /** The replicated store. It needs no sync, as the log and checkpoints make it durable. */
  Store store();

  ZoneEditor zones();

  /** The log entry being applied, or last applied. */
  long position();

  /** As {@link #position}, for any thread. */
  long peekPosition();

  /** The mission time of the command being applied: the only time that a command may use. */
  long time();

  /** The {@linkplain MissionClock#elapsed elapsed time} of the command being applied. */
  long elapsed();

  /**
   * The elapsed time to the millisecond, as of when the command was proposed, for measuring waits.
   * No wall clock moves it. A command that was held up has an earlier one than those before it.
   */
  long preciseElapsed();

  /**
   * A count of milliseconds that never runs fast, as of this command or before. It leaves out the
   * time that the island has no leader, and a few seconds before that.
   */
  long stopwatch();

  /** A reading of the {@link #stopwatch} to which later ones add only time after this command. */
  long beginWait();

  /** The mission time by which clocks that agree may differ. */
  long toleranceMs();

  /** See {@link interisland.zone.Zones#unmeasuredOutage}. */
  long unmeasuredOutage();

  /**
   * Has the entry being applied make a view even if it changes no zone, so that the read fence can
   * tell which nodes have applied it.
   */
  void makeView();

  /** See {@link ReplicatedLog#propose}. The future ends after the entry's view is built. */
  <R> CompletableFuture<R> propose(Command<R> command);

  /** A command as bytes that another can carry. It is refused if it could not be proposed now. */
  byte[] enclose(Command<?> command);

  /** Applies what {@link #enclose} gave, as part of the command that is being applied. */
  Object applyEnclosed(byte[] command);

  ReplicatedLog log();

  /**
   * Whether this node is to do the leader's work. That goes by the clock, so a leader whose clock
   * is in doubt waits.
   */
  boolean leads();

  /** Whether the island has one gateway, so that there is no other to wait for. */
  boolean isAlone();

  /** The state loop. */
  Loop loop();

  /** For slow work that touches no replicated state, such as compression. */
  Executor background();

  MissionClock clock();

  Alarms alarms();
}
