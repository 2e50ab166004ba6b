package interisland.cluster.raft;

import interisland.base.health.Alarms;
import org.jspecify.annotations.Nullable;

/** The alarms that a node raises about itself. */
enum NodeAlarm {
  DISK_FAILED("disk-failed", "it takes no part in the log until its disk works and has room: %s"),
  DISK_NEARLY_FULL("disk-nearly-full", "it has %s MiB free, and refuses updates and new tickets"),
  UNTRUSTED_FOLDER(
      "untrusted-folder",
      "its data folder %s; it waits for a majority of the members, not counting itself, to send it their state. If no such majority is left, stop it and run `interisland vouch CONFIG` if the folder was only moved, or `interisland salvage CONFIG` if it is damaged"),
  DAMAGED_JOURNAL(
      "untrusted-folder",
      "its ticket journal is damaged (%s); it waits for a majority of the members, not counting itself, to send it their state. If no such majority is left, the tickets of its last seconds may be lost: stop it and run: interisland vouch CONFIG --accept-loss"),
  ASTRAY(
      "astray",
      "its state %s; it answers nothing until the others have refilled it. This is a bug or bad memory: keep its log and the folder set-aside/ of its data, and report it"),
  REAPPLIED(
      "astray",
      "its store at log entry %s was not what its checkpoint and its log give, and has been made again from them. This is a bug or bad memory: keep its log, and report it"),
  MEMBERS_DIFFER(
      "members-differ",
      "the members' states differ in %s, and no majority agrees. Nothing is answered from those parts meanwhile. Start any member that is down. If it lasts, find out which gateway is right. If that is a majority, empty the data folder of the others; otherwise run `interisland salvage` there"),
  CHECKPOINT_FAILED("checkpoint-failed", "a checkpoint could not be written: %s"),
  ENTRY_FAILED(
      "entry-failed",
      "it cannot get past log entry %s. If this lasts, and all gateways say so, stop each and run: interisland skip CONFIG POSITION"),
  ENTRY_SKIPPED(
      "entry-skipped",
      "the island gave up log entry %s, which changed nothing. This is a bug: keep the node's log, and report it"),
  SWITCH_FAILED(
      "upgrade-failed",
      "it cannot convert its state (%s), and tries again every few seconds. Mend that. If a majority of the members has switched, you may empty its data folder instead"),
  FOREIGN_SUCCESSOR(
      "foreign-cluster",
      "a peer runs a later version, and was founded apart from this node; empty the data folder of whichever node is wrong"),
  NO_SUCCESSOR(
      "upgrade-failed",
      "its island switches to a later version, which this machine lacks. Install that package, and restart the node"),
  NOT_A_MEMBER("not-a-member", "its island has no member of this name at %s; add it, or stop it"),
  PEER_PROTOCOL("peer-protocol", "a peer's message cannot be read: %s");

  private final String kind;
  private final String cause;

  NodeAlarm(String kind, String cause) {
    this.kind = kind;
    this.cause = cause;
  }

  void raise(Alarms alarms, Member self, @Nullable Object detail) {
    alarms.raise(kind, self.name(), cause.replace("%s", String.valueOf(detail)));
  }

  void report(Alarms alarms, Member self, @Nullable Object detail) {
    alarms.report(kind, self.name(), cause.replace("%s", String.valueOf(detail)));
  }

  void clear(Alarms alarms, Member self) {
    alarms.clear(kind, self.name());
  }

  void set(boolean raised, Alarms alarms, Member self, Object detail) {
    if (raised) {
      raise(alarms, self, detail);
    } else {
      clear(alarms, self);
    }
  }
}
