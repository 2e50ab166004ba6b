package interisland.cluster.log;

import interisland.base.health.AlarmKind;
import interisland.base.health.Alarms;
import org.jspecify.annotations.Nullable;

/** The alarms that a node raises about itself. */
public enum NodeAlarm {
  DISK_FAILED(
      AlarmKind.DISK_FAILED, "it takes no part in the log until its disk works and has room: %s"),
  DISK_NEARLY_FULL(
      AlarmKind.DISK_NEARLY_FULL, "it has %s MiB free, and refuses updates and new tickets"),
  UNTRUSTED_FOLDER(
      AlarmKind.UNTRUSTED_FOLDER,
      "its data folder %s; it waits for a majority of the members, not counting itself, to send it their state. If no such majority is left, stop it and run `interisland vouch CONFIG` if the folder was only moved, or `interisland salvage CONFIG` if it is damaged. If it is lost, restore a backup"),
  DAMAGED_JOURNAL(
      AlarmKind.UNTRUSTED_FOLDER,
      "its ticket journal is damaged (%s); it waits for a majority of the members, not counting itself, to send it their state. If no such majority is left, the tickets of its last seconds may be lost: stop it and run: interisland vouch CONFIG --accept-loss"),
  FIRST_START(
      AlarmKind.FIRST_START,
      "it has just been formed or restored, and waits for %s, which may hold updates that it lacks. Start them. If they have not run since the island was formed or restored, or this is this gateway's first folder since then, you may instead stop this gateway, run `interisland vouch CONFIG`, and start it again"),
  ASTRAY(
      AlarmKind.ASTRAY,
      "its state %s; it answers nothing until the others have refilled it. This is a bug or bad memory: keep its log and the folder set-aside/ of its data, and report it"),
  REAPPLIED(
      AlarmKind.ASTRAY,
      "its state at log entry %s was not what its checkpoint and its log give, and has been made again from them. This is a bug or bad memory: keep its log, and report it"),
  MEMBERS_DIFFER(
      AlarmKind.MEMBERS_DIFFER,
      "the members' states differ in %s, and no majority agrees. Nothing is answered from those parts meanwhile. Start any member that is down. If it lasts, find out which gateway is right. If that is a majority, empty the data folder of the others; otherwise run `interisland salvage` there"),
  CHECKPOINT_FAILED(AlarmKind.CHECKPOINT_FAILED, "a checkpoint could not be written: %s"),
  ENTRY_FAILED(
      AlarmKind.ENTRY_FAILED,
      "it cannot get past log entry %s. If this lasts, and all gateways say so, stop each and run: interisland skip CONFIG POSITION"),
  ENTRY_SKIPPED(
      AlarmKind.ENTRY_SKIPPED,
      "the island gave up log entry %s, which changed nothing. This is a bug: keep the node's log, and report it"),
  NOT_A_MEMBER(
      AlarmKind.NOT_A_MEMBER,
      "its island has no member of this name at %s; add it with `interisland member add`, or with `member replace` if its name is listed, or stop it"),
  UPGRADE_HELD(
      AlarmKind.UPGRADE_HELD,
      "it runs the earlier version until these members run with the new package, a sound state, room on their disks, and peers whose certificates `interisland check` does not warn of: %s"),
  PEER_PROTOCOL(AlarmKind.PEER_PROTOCOL, "a peer's message cannot be read: %s");

  private final AlarmKind kind;
  private final String cause;

  NodeAlarm(AlarmKind kind, String cause) {
    this.kind = kind;
    this.cause = cause;
  }

  public void raise(Alarms alarms, Member self, @Nullable Object detail) {
    alarms.raise(kind, self.name(), cause.replace("%s", String.valueOf(detail)));
  }

  public void report(Alarms alarms, Member self, @Nullable Object detail) {
    alarms.report(kind, self.name(), cause.replace("%s", String.valueOf(detail)));
  }

  public void clear(Alarms alarms, Member self) {
    alarms.clear(kind, self.name());
  }

  public void set(boolean raised, Alarms alarms, Member self, Object detail) {
    if (raised) {
      raise(alarms, self, detail);
    } else {
      clear(alarms, self);
    }
  }
}
