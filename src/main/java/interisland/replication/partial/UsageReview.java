package interisland.replication.partial;

import interisland.base.store.Page;
import interisland.base.store.Store;
import interisland.cluster.log.ReplicatedLog;
import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import interisland.replication.partial.ask.Expiry;
import interisland.replication.partial.ask.Holdings;
import interisland.replication.partial.ask.Holdings.Holding;
import interisland.replication.partial.wire.PartialCommand;
import interisland.replication.partial.wire.PartialCommand.HeldName;
import interisland.zone.Zone;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Goes slowly through the held names. Every node reports those that it saw used, as soon as there
 * are new ones, since a restart forgets them. Once a mission day the leader also names those that
 * nobody has used and no pin needs. The state loop owns it.
 */
final class UsageReview {
  private static final long PAUSE_MS = 100;
  private static final int NAMES_AT_ONCE = 500;

  private final StateContext replica;
  private final Usage usage;
  private final Expiry expiry;
  private final Holdings holdings;
  private final PinWalk pinned;

  private long startedAt;
  private Usage.@Nullable Marks marks;
  private boolean daily;
  private byte[] from = Holdings.PREFIX;

  UsageReview(StateContext replica, Usage usage, Expiry expiry, PinWalk pinned) {
    this.expiry = expiry;
    holdings = expiry.holdings();
    this.pinned = pinned;
    this.replica = replica;
    this.usage = usage;
  }

  void start() {
    startedAt = replica.clock().elapsed();
    replica.loop().repeat(PAUSE_MS, this::step);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // tomorrow's review makes up for a lost one
  private void step() {
    pinned.step();
    long now = replica.clock().elapsed();
    ReplicatedLog.Role role = replica.log().role();
    if (role == ReplicatedLog.Role.CATCHING_UP) {
      return;
    }
    if (marks == null) {
      daily = now - startedAt >= Holdings.DAY_MS;
      startedAt = daily ? now : startedAt;
      marks = daily ? usage.rotate(holdings.count.get()) : usage.takeNews();
      from = Holdings.PREFIX;
    }
    if (marks == null) {
      return;
    }
    Page page = Page.read(replica.store(), from, Store.after(Holdings.PREFIX), NAMES_AT_ONCE);
    List<HeldName> used = new ArrayList<>();
    List<HeldName> idle = new ArrayList<>();
    for (Page.Row row : page.rows()) {
      Holding holding = Holding.of(row);
      long hash = holding.held().name().hash();
      if (marks.has(hash, false) || (marks.has(hash, true) && isWhole(holding.held().apex()))) {
        if (expiry.isReadNews(holding, now)) {
          used.add(holding.held());
        }
      } else if (daily
          && holdings.isUnused(holding.usedAt(), now)
          && role == ReplicatedLog.Role.LEADER
          && !pinned.keeps(holding.held().name())) {
        idle.add(holding.held());
      }
    }
    if (!used.isEmpty() || !idle.isEmpty()) {
      replica.propose(new PartialCommand.Review(used, idle));
    }
    byte[] next = page.next();
    if (next == null) {
      marks = null;
    } else {
      from = next;
    }
  }

  private boolean isWhole(Name apex) {
    Zone zone = replica.zones().snapshot().get(apex);
    return zone != null && zone.whole();
  }
}
