package interisland.post;

import interisland.consensus.ReplicatedLog;
import interisland.link.Custody;
import interisland.link.Lane;
import interisland.link.Link;
import interisland.link.Topology;
import interisland.state.Replica;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The leader's part of the post: it proposes deliveries, receipts and resends. State loop. */
final class Dispatcher {
  private static final long RECEIPT_REAL_MS = 500;
  private static final long MAX_RECEIPT_PAUSE_MS = 60_000;
  private static final long REMINDER_REAL_MS = 500;

  /** Reminders last as long as the streams that they watch, which an epoch replaces. */
private record Watch(List<Correspondent.Streams> streams, List<Reminder> reminders) {}

private final Replica replica;
  private final Mail mail;
  private final Custody custody;
  private final Link link;
  private final Map<String, Long> nextReceiptAt = new HashMap<>();
  private final Map<String, Watch> watches = new HashMap<>();
  private final Set<Object> underWay = new HashSet<>();
  private long remindedAt;

  Dispatcher(Replica replica, Mail mail, Custody custody, Link link) {
    this.replica = replica;
    this.mail = mail;
    this.custody = custody;
    this.link = link;
    this.remindedAt = replica.loop().nanos();
  }

  /** Receipts only free the sender's outbox, so on a long way they are few. */
  static long receiptPause(long roundTripMs) {
    return Math.min(MAX_RECEIPT_PAUSE_MS, roundTripMs / 16);
  }

  void lead(Topology topology) {
    deliver();
    List<Correspondent> busy = mail.busy();
    if (!underWay.contains(PostCommand.Acknowledge.class)) {
      acknowledge(busy, topology);
    }
    if (replica.loop().nanos() - remindedAt >= REMINDER_REAL_MS * 1_000_000) {
      remindedAt = replica.loop().nanos();
      busy.forEach(them -> remind(them, topology));
    }
  }

  /** One at a time, so that other commands come between large letters. */
  void deliver() {
    if (!underWay.contains(PostCommand.Deliver.class)
        && mail.busy().stream().anyMatch(mail::hasLetter)) {
      propose(PostCommand.Deliver.class, new PostCommand.Deliver(), this::deliver);
    }
  }

  /** A receipt is written only when it can leave, so none queues behind an older one. */
  private void acknowledge(List<Correspondent> busy, Topology topology) {
    long now = replica.clock().now();
    long least = (long) (RECEIPT_REAL_MS * replica.clock().speed());
    List<String> due = new ArrayList<>();
    for (Correspondent them : busy) {
      long wait = nextReceiptAt.getOrDefault(them.island, now) - now;
      if (mail.needsReceipt(them)
          && (wait <= 0 || wait > least + MAX_RECEIPT_PAUSE_MS)
          && link.queued(new Lane(Mail.RECEIPT_PRIORITY, them.island, topology.self())) == 0
          && link.room(them.island, Mail.RECEIPT_PRIORITY) > 0) {
        long back = topology.routes().roundTrip(topology.self(), them.island, now).orElse(now);
        nextReceiptAt.put(them.island, now + Math.max(least, receiptPause(back - now)));
        due.add(them.island);
      }
    }
    if (!due.isEmpty()) {
      propose(PostCommand.Acknowledge.class, new PostCommand.Acknowledge(due), () -> {});
    }
  }

  private void remind(Correspondent them, Topology topology) {
    Watch watch = watches.get(them.island);
if (watch == null || !watch.streams.equals(them.channels)) {
  watch = new Watch(them.channels, Mail.CHANNELS.stream().map(channel -> new Reminder(topology.self(), them.island, channel)).toList());
  watches.put(them.island, watch);
}
for (Reminder reminder : watch.reminders) {

      if (!underWay.contains(reminder)) {
        reminder
            .check(them, custody, topology.routes(), replica.clock())
            .ifPresent(resend -> propose(reminder, resend, () -> remind(them, topology)));
      }
    }
  }

  private void propose(Object purpose, PostCommand command, Runnable next) {
    underWay.add(purpose);
    var _ =
        replica
            .propose(command)
            .whenCompleteAsync(
                (_, failure) -> {
                  underWay.remove(purpose);
                  if (failure == null && replica.log().role() == ReplicatedLog.Role.LEADER) {
                    next.run();
                  }
                },
                replica.loop());
  }
}
