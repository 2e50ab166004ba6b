package interisland.cluster.member;

import interisland.cluster.log.Environment;
import interisland.cluster.log.LogStore;
import interisland.cluster.log.Member;
import interisland.cluster.message.Peers;
import interisland.cluster.raft.RaftDriver;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link Participant} has only while it runs Raft over a folder: the open log, and the waits
 * before that folder counts. The raft loop owns it.
 */
final class Running {
  private final Environment environment;
  private final LogStore log;
  private final Restamper restamper;
  private final FirstStart firstStart;
  private final Supplier<RaftDriver> drivers;
  private RaftDriver raft;

  /** The peers' objections to a folder that was vouched for. Null once the node has a leader. */
  private @Nullable Objections objections;

  /** Raft does nothing until {@link #start}. */
  Running(
      Member self,
      Environment environment,
      Peers peers,
      LogStore log,
      Restamper restamper,
      Supplier<RaftDriver> drivers) {
    this.environment = environment;
    this.log = log;
    this.restamper = restamper;
    this.drivers = drivers;
    objections = log.isVouched() ? new Objections(peers, log.latestVoters()) : null;
    firstStart = new FirstStart(self, environment, peers, log);
    raft = drivers.get();
  }

  LogStore log() {
    return log;
  }

  RaftDriver raft() {
    return raft;
  }

  void start() {
    raft.start();
  }

  /** Replaces a driver that has stopped because it changed the log. */
  void restartRaft() {
    raft = drivers.get();
    raft.start();
  }

  /** See {@link RaftDriver.Owner#mayCountFor}. */
  boolean mayCountFor(Member peer) {
    return objections == null || objections.allow(peer, environment.raft().nanos());
  }

  /** See {@link RaftDriver.Owner#mayElect}. */
  boolean mayElect() {
    return firstStart.isOver();
  }

  void tickWaits() {
    if (objections != null) {
      objections.look(environment.raft().nanos());
    }
    firstStart.tick();
  }

  void tickStamp() {
    restamper.tick();
  }

  /** Ends the objections at once. {@link #endWaits} must follow, outside a step of Raft. */
  void metLeader() {
    objections = null;
  }

  /** A folder that has had a leader is like any other. */
  void endWaits() {
    firstStart.end();
    if (log.isVouched()) {
      log.setVouched(false);
    }
  }

  /** The log stays open, for its owner to close once nothing reads it. */
  void stop() {
    raft.stop();
    restamper.stop();
  }
}
