package interisland.post;

import interisland.link.ClockSteps;
import interisland.link.Custody;
import interisland.link.Lane;
import interisland.link.Link;
import interisland.link.Topology;
import interisland.state.Chore;
import interisland.state.Replica;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The leader's part of the post: it proposes deliveries, receipts and resends. State loop. */
final class Dispatcher {
  private static final long RECEIPT_REAL_MS = 500;
  private static final long MAX_RECEIPT_PAUSE_MS = 60_000;
  private static final long REMINDER_REAL_MS = 500;

  /** Reminders last as long as the streams that they watch, which an epoch replaces. */
  private record Watch(List<Correspondent.Streams> streams, List<Reminder> reminders) {}

  private final Replica replica;
  private final Supplier<Topology> topology;
  private final Correspondents correspondents;
  private final Custody custody;
  private final Link link;
  private final Chore deliveries;
  private final Chore receipts;
  private final Chore resends;
  private final Map<String, Long> nextReceiptAt = new HashMap<>();
  private final Map<String, Watch> watches = new HashMap<>();
  private final ClockSteps steps;
  private long remindedAt;

  Dispatcher(
      Replica replica,
      Supplier<Topology> topology,
      Correspondents correspondents,
      Custody custody,
      Link link) {
    this.replica = replica;
    this.topology = topology;
    this.correspondents = correspondents;
    this.custody = custody;
    this.link = link;
    steps = new ClockSteps(replica.loop(), replica.clock());
    deliveries = new Chore(replica, this::delivery);
    receipts = new Chore(replica, this::receipts);
    resends = new Chore(replica, this::resend);
    remindedAt = replica.loop().nanos();
  }

  /** Receipts only free the sender's outbox, so on a long way they are few. */
  static long receiptPause(long roundTripMs) {
    return Math.min(MAX_RECEIPT_PAUSE_MS, roundTripMs / 16);
  }

  void lead() {
    deliveries.lead();
    receipts.lead();
    if (replica.loop().nanos() - remindedAt >= REMINDER_REAL_MS * 1_000_000) {
      remindedAt = replica.loop().nanos();
      resends.lead();
    }
  }

  void deliver() {
    deliveries.lead();
  }

  private @Nullable PostCommand delivery() {
    return correspondents.busy().stream().anyMatch(Correspondent::hasLetter)
        ? new PostCommand.Deliver()
        : null;
  }

  /** A receipt is written only when it can leave, so none queues behind an older one. */
  private @Nullable PostCommand receipts() {
    long now = replica.clock().now();
    long least = replica.clock().during(RECEIPT_REAL_MS);
    List<String> due = new ArrayList<>();
    for (Correspondent them : correspondents.busy()) {
      long wait = nextReceiptAt.getOrDefault(them.island, now) - now;
      if (correspondents.needsReceipt(them)
          && (wait <= 0 || wait > least + MAX_RECEIPT_PAUSE_MS)
          && link.queued(new Lane(Mail.RECEIPT_PRIORITY, them.island, replica.island())) == 0
          && link.room(them.island, Mail.RECEIPT_PRIORITY) > 0) {
        long back =
            topology.get().routes().roundTrip(replica.island(), them.island, now).orElse(now);
        nextReceiptAt.put(them.island, now + Math.max(least, receiptPause(back - now)));
        due.add(them.island);
      }
    }
    return due.isEmpty() ? null : new PostCommand.Acknowledge(due);
  }

  private @Nullable PostCommand resend() {
    long step = steps.forward(replica.clock().now());
    if (step > 0) {
      for (Correspondent them : correspondents.busy()) {
        reminders(them).forEach(reminder -> reminder.clockStepped(them, step));
      }
    }
    Outlook outlook = new Outlook(topology.get().routes(), custody.silent(), link.failedLinks());
    for (Correspondent them : correspondents.busy()) {
      for (Reminder reminder : reminders(them)) {
        var due = reminder.check(them, custody, outlook, replica.clock());
        if (due.isPresent()) {
          return due.get();
        }
      }
    }
    return null;
  }

  private List<Reminder> reminders(Correspondent them) {
    Watch watch = watches.get(them.island);
    if (watch == null || !watch.streams.equals(them.channels)) {
      Function<Post.Channel, Reminder> on =
          channel -> new Reminder(replica.island(), them.island, channel);
      watch = new Watch(them.channels, Mail.CHANNELS.stream().map(on).toList());
      watches.put(them.island, watch);
    }
    return watch.reminders;
  }
}
