package interisland.ticket;

import interisland.base.health.AlarmKind;
import interisland.base.time.Loop;

/**
 * The disk room that is kept for the answer to each pending ticket, which could not come in
 * otherwise. The ticket loop owns it.
 */
final class AnswerRoom {
  /** What a usual answer adds to the disk, and to the room that checkpoints need. */
  private static final long ANSWER_BYTES = 1024;

  private static final long RECHECK_MS = 1000;
  private static final String SUBJECT = "tickets";

  private final Tickets tickets;
  private final Loop loop;
  private boolean warning;

  AnswerRoom(Tickets tickets, Loop loop) {
    this.tickets = tickets;
    this.loop = loop;
  }

  /** Whether the answers would take all the room above the mark. Below it, the log refuses. */
  boolean isTaken() {
    var log = tickets.replica.log();
    return !log.diskNearlyFull() && log.spareDiskBytes() < ANSWER_BYTES * tickets.terms().open();
  }

  /** Raises an alarm, which lasts for as long as the room is taken. */
  void warn() {
    if (!warning) {
      warning = true;
      tickets
          .replica
          .alarms()
          .raise(
              AlarmKind.DISK_NEARLY_FULL,
              SUBJECT,
              "the disk's free space is kept for the answers to open tickets, 1 KiB each, so new"
                  + " tickets are refused");
      loop.schedule(RECHECK_MS, this::recheck);
    }
  }

  private void recheck() {
    warning = isTaken();
    if (warning) {
      loop.schedule(RECHECK_MS, this::recheck);
    } else {
      tickets.replica.alarms().clear(AlarmKind.DISK_NEARLY_FULL, SUBJECT);
    }
  }
}
