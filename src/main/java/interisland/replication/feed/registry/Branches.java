package interisland.replication.feed.registry;

import static java.util.Objects.requireNonNull;

import interisland.dns.Name;
import interisland.replication.feed.model.Feed;
import interisland.replication.feed.model.FeedSubscriber;
import interisland.replication.feed.state.Unproven;
import interisland.replication.feed.wire.Context;
import interisland.replication.feed.wire.FeedMessage;
import interisland.replication.feed.wire.Lineage;
import interisland.replication.feed.wire.Listing;
import interisland.replication.feed.wire.Stamp;
import interisland.replication.feed.wire.Timeline;
import interisland.zone.Head;
import interisland.zone.Zone;
import interisland.zone.journal.Ledger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Keeps a replica from passing unseen to another branch of its origin's history.
 *
 * <p>A transaction proves by its hash chain that it follows the replica. A full copy proves
 * nothing, so it is shown only once it has reached the version that it replaces, and the {@link
 * Timeline} puts both on one branch. Until then the zone is <em>unproven</em>, and keeps the stamp
 * of the version that was shown. It runs only while a command is applied.
 */
public record Branches(Context context, Replicas replicas, Serving serving) {
  /** How a version stands to the one that was last shown. */
  private enum Proof {
    FOLLOWS,
    PARTS,
    OPEN
  }

  /** Whether a copy is of another history than the replica, which then waits for an adoption. */
  public boolean findsFork(Feed feed, Listing listing, FeedMessage.CopyEnd copy) {
    Name apex = listing.apex();
    long id = listing.id();
    if (!feed.takes(apex)) {
      return false;
    }
    if (feed.forks.hasNumber(id)) {
      return !feed.refills.isOrdered(id);
    }
    Zone zone = requireNonNull(context.zone(apex));
    if (!isToBeFollowed(feed, zone) || weigh(feed, zone, copy) != Proof.PARTS) {
      return false;
    }
    if (feed.held(id) != null) {
      feed.refills.end(id);
      forked(feed, List.of(id));
    } else {
      feed.forks.addApex(apex);
      replicas.stopClock(feed, apex);
    }
    return true;
  }

  /** Whether the zone shows a version of this origin's own making. */
  private static boolean isToBeFollowed(Feed feed, Zone zone) {
    return holdsNames(zone)
        && !feed.forks.unproven().has(zone.apex())
        && !feed.forks.isCarried(zone.apex());
  }

  private static Proof weigh(Feed feed, Zone shown, FeedMessage.CopyEnd copy) {
    Head held = shown.head();
    Head copied = copy.head();
    if (held.epoch() != copied.epoch()) {
      return Proof.FOLLOWS; // the new epoch was adopted
    }
    if (isComparable(held, copied)) {
      int known = Math.min(held.chain().length, copied.chain().length);
      return Arrays.equals(held.chain(), 0, known, copied.chain(), 0, known)
          ? Proof.FOLLOWS
          : Proof.PARTS;
    }
    return weigh(feed, shown.apex(), copied.sequence() - held.sequence(), copy.changed());
  }

  /**
   * Compares a version with the one last shown. A version that is ahead was made later, so the list
   * before it has the run that was shown. One at the same sequence may be older, since a zone that
   * is listed anew gets a new stamp.
   */
  private static Proof weigh(Feed feed, Name apex, long ahead, Stamp stamp) {
    Stamp shown = feed.lineage(apex).changed();
    Timeline.Verdict verdict = feed.timeline.judge(shown);
    if (ahead < 0) {
      return verdict == Timeline.Verdict.FORGOTTEN ? Proof.PARTS : Proof.OPEN;
    }
    if (isOneBranch(feed, shown, stamp)) {
      return Proof.FOLLOWS;
    }
    return ahead == 0 && verdict == Timeline.Verdict.UNHEARD ? Proof.OPEN : Proof.PARTS;
  }

  /** A reply has only the start of a hash chain, and a copy with no transaction yet has none. */
  private static boolean isComparable(Head held, Head copied) {
    return held.sequence() == copied.sequence()
        && held.chain().length > 0
        && copied.chain().length > 0;
  }

  /** Whether a version that was shown and one that has reached its sequence are of one branch. */
  public static boolean isOneBranch(Feed feed, Stamp shown, Stamp reached) {
    return shown.isStart()
        || shown.run() == reached.run()
        || (feed.timeline.judge(shown).isOnBranch() && feed.timeline.judge(reached).isOnBranch());
  }

  /** Makes a copy the zone, once {@link #findsFork} has passed it. */
  public void install(Feed feed, Listing listing, Ledger.Copy built, FeedMessage.CopyEnd copy) {
    Name apex = listing.apex();
    Zone old = requireNonNull(context.zone(apex));
    Unproven unproven = feed.forks.unproven();
    boolean shown = isToBeFollowed(feed, old);
    if (feed.forks.hasNumber(listing.id()) || feed.lineage(apex).changed().isStart()) {
      unproven.remove(apex);
    } else if (!shown || weigh(feed, old, copy) == Proof.OPEN) {
      unproven.add(apex, shown);
      if (shown && !old.whole() && old.head().chain().length > 0) {
        unproven.mustPass(apex, old.head());
      }
    }
    boolean waited = unproven.has(apex);
    replicas.install(feed, listing, built, copy.head(), copy.confirmedAt());
    advanced(feed, listing, copy.changed());
    if (waited) {
      replicas.refresh(feed, listing);
    }
  }

  /** Notes that a whole replica has moved on to a version that is no later than this stamp. */
  public void advanced(Feed feed, Listing listing, Stamp stamp) {
    Name apex = listing.apex();
    if (feed.forks.unproven().has(apex)) {
      long floor = requireNonNull(feed.holdings.get(listing.id())).floor();
      long ahead = requireNonNull(context.zone(apex)).head().sequence() - floor;
      switch (hasPassedElsewhere(feed, apex) ? Proof.PARTS : weigh(feed, apex, ahead, stamp)) {
        case FOLLOWS -> feed.forks.unproven().remove(apex);
        case PARTS -> disprove(feed, apex);
        case OPEN -> {}
      }
    }
    if (!feed.forks.unproven().has(apex)) {
      note(feed, apex, stamp);
    }
  }

  /** Whether a copy has reached the sequence of the names that it replaced, by another chain. */
  private boolean hasPassedElsewhere(Feed feed, Name apex) {
    Head names = feed.forks.unproven().toPass(apex);
    Head now = requireNonNull(context.zone(apex)).head();
    if (names == null
        || names.epoch() != now.epoch()
        || names.sequence() > now.sequence()
        || names.sequence() < context.ledger().oldestSequence(apex)) {
      return false;
    }
    Head passed = context.ledger().headAt(apex, names.sequence());
    return passed.chain().length > 0 && passed.check() != names.check();
  }

  /** After a heartbeat: ends each wait for a version that the origin turns out to lack. */
  void review(Feed feed) {
    for (Name apex : feed.forks.unproven().all()) {
      Zone zone = context.zone(apex);
      if (zone == null || !zone.info().origin().equals(feed.origin) || !zone.info().behind()) {
        feed.forks.unproven().remove(apex);
      } else if (isForgotten(feed, apex)) {
        disprove(feed, apex);
      } else if (zone.soa() == null && feed.timeline.hasRunAfter(feed.heartbeat.version() - 1)) {
        replicas.askAgain(zone); // its last reply may just have overtaken the new run
      }
    }
    // No list had these zones, so none can drop them.
    for (Name apex : List.copyOf(feed.forks.apexes())) {
      if (feed.keepsUnlisted(apex)
          && !feed.isSetAside(apex)
          && isForgotten(feed, apex)
          && feed.timeline.hasRun(feed.lineage(apex).addedIn())) {
        replicas.remove(feed, apex);
      }
    }
  }

  /**
   * The version that an unproven zone was to reach is of another branch. If the zone took the place
   * of names, an operator must hear of that. Otherwise only the serials are left to compare.
   */
  private void disprove(Feed feed, Name apex) {
    Listing listing = feed.catalog.get(apex);
    if (listing != null
        && feed.held(listing.id()) != null
        && feed.forks.unproven().hasReplacedNames(apex)) {
      feed.forks.addNumber(listing.id());
    } else {
      feed.forks.unproven().remove(apex);
      if (listing != null && feed.held(listing.id()) != null) {
        note(feed, apex, feed.timeline.last());
      }
      replicas.dropFloor(feed, apex);
    }
  }

  /**
   * The upstream, or a copy, has shown that these whole replicas have forked. Those behind us are
   * on our side of the fork, and no heartbeat may vouch for them either.
   */
  public void forked(Feed feed, List<Long> ids) {
    List<Long> found = new ArrayList<>();
    for (long id : ids) {
      Zone zone = feed.held(id);
      if (zone != null && feed.forks.addNumber(id)) {
        replicas.stopClock(feed, zone.apex());
        found.add(id);
      } else if (zone == null) {
        feed.endSession(); // a copy of the upstream's side may be on its way
      }
    }
    for (FeedSubscriber subscriber : feed.served()) {
      serving.fork(
          feed,
          subscriber,
          found.stream().filter(id -> subscriber.cursors.get(id) != null).toList(),
          true);
    }
  }

  /** Whether a whole replica that is leaving the list may have a change that its origin lacks. */
  static boolean hasOwnChanges(Feed feed, Listing leaving) {
    Stamp changed = feed.lineage(leaving.apex()).changed();
    if (feed.held(leaving.id()) == null) {
      return false;
    }
    if (feed.forks.unproven().has(leaving.apex())) {
      // The stamp is that of the names which the copy replaced, and it may be of their branch.
      return feed.forks.unproven().hasReplacedNames(leaving.apex())
          && isForgotten(feed, leaving.apex());
    }
    return changed.isStart() ? feed.incoming.doubtsStart() : !feed.timeline.covers(changed);
  }

  /** Whether {@link #hasOwnChanges} holds only because the replica's last change has no stamp. */
  static boolean onlyLacksStamp(Feed feed, Listing leaving) {
    return !feed.forks.hasNumber(leaving.id()) && feed.lineage(leaving.apex()).changed().isStart();
  }

  /** Whether a replica is known to be of another branch, so that its sequence says nothing. */
  public static boolean hasParted(Feed feed, Name apex) {
    Listing listing = feed.catalog.get(apex);
    return isForgotten(feed, apex)
        || (listing != null && (feed.forks.hasNumber(listing.id()) || feed.forks.hasApex(apex)));
  }

  public static boolean isForgotten(Feed feed, Name apex) {
    return feed.timeline.judge(feed.lineage(apex).changed()) == Timeline.Verdict.FORGOTTEN;
  }

  static boolean holdsNames(Zone zone) {
    return zone.soa() != null && zone.size() > 0;
  }

  public static void note(Feed feed, Name apex, Stamp stamp) {
    feed.lineages.put(feed.origin, apex, new Lineage(feed.epoch(), 0, stamp));
  }
}
