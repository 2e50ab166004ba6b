package interisland.cluster.member;

import static java.util.Objects.requireNonNull;

import interisland.base.store.Folders;
import interisland.cluster.folder.Checkpoint;
import interisland.cluster.folder.DataFolder;
import interisland.cluster.folder.IncomingCheckpoint;
import interisland.cluster.folder.Manifest;
import interisland.cluster.log.Environment;
import interisland.cluster.log.Incarnation;
import interisland.cluster.log.Member;
import interisland.cluster.message.PeerMessage;
import interisland.cluster.message.Peers;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt to get a peer's checkpoint. The raft loop owns it.
 *
 * <p>A refill first has a majority of the voters learn the new folder's name. So every majority has
 * a node that refuses the member's earlier folders. Only then does it ask for a fresh checkpoint,
 * which therefore holds all that those folders ever helped to save, however long any step stalls.
 */
final class CheckpointFetch {
  /** Whoever began the attempt. It hears of exactly one end. */
  interface Owner {
    /** Greets the peers at once. */
    void greet();

    /** Who is to give a refill its checkpoint, which is about as large as the leader's. */
    Member giver(Member leader, Manifest leaders, List<Member> voters);

    /** Only a refill has a name for a new folder. */
    void copied(Checkpoint copy, @Nullable Incarnation name);

    /** {@code gained} says whether the next attempt has less to copy from the same source. */
    void failed(Member source, String why, boolean gained);
  }

  /** Why a fetch ends that ran out of patience. */
  static final String SILENT = "it stopped sending";

  private static final int MAX_SILENT_TICKS = 20;

  /** Well within a {@link CheckpointSender}'s lease. */
  private static final int RENEWAL_TICKS = 10;

  private static final Logger LOG = LoggerFactory.getLogger(CheckpointFetch.class);

  private final Member first;
  private final PeerMessage.Fetch firstRequest;
  private final int patienceTicks;
  private final DataFolder data;
  private final Environment environment;
  private final Peers peers;
  private final Owner owner;
  private Member source;
  private PeerMessage.Fetch request;
  private @Nullable Incarnation name;

  /** What was offered with the barrier, while the voters have yet to learn the name. */
  private @Nullable Manifest naming;

  private @Nullable CheckpointCopy copy;
  private int ticks;
  private int silentTicks;
  private int absentTicks;

  /** {@code patienceTicks} is how long a source that does not lead may take to make its offer. */
  CheckpointFetch(
      Member source,
      PeerMessage.Fetch request,
      int patienceTicks,
      DataFolder data,
      Environment environment,
      Peers peers,
      Owner owner) {
    this.source = source;
    this.request = request;
    this.patienceTicks = patienceTicks;
    this.data = data;
    this.environment = environment;
    this.peers = peers;
    this.owner = owner;
    first = source;
    firstRequest = request;
    Folders.create(data.incoming());
    peers.send(source, request);
  }

  void offered(PeerMessage.Offer offer) {
    if (offer.transfer() != request.transfer() || naming != null || copy != null) {
      return;
    }
    Manifest manifest = offer.manifest();
    silentTicks = 0;
    if (manifest.bytes() > environment.disk().freeBytes() + data.incomingBytes()) {
      fail("this disk has no room for its " + (manifest.bytes() >> 20) + " MiB");
    } else if (request.want() == PeerMessage.Want.BARRIER) {
      naming = manifest;
      name = Incarnation.first(offer.reached(), request.transfer());
      peers.beginRefill(manifest.cluster(), name);
      owner.greet();
    } else {
      copy =
          new CheckpointCopy(
              request.transfer(),
              new IncomingCheckpoint(data, manifest),
              environment,
              message -> peers.send(source, message),
              whole -> owner.copied(whole, name),
              why -> owner.failed(source, why, requireNonNull(copy).hasGained()));
    }
  }

  /** A peer's greeting has come. */
  void greeted() {
    Manifest offered = naming;
    if (offered == null) {
      return;
    }
    List<Member> voters = peers.newestVoters(offered.mark().position(), offered.mark().voters());
    if (peers.majorityKnows(requireNonNull(name), voters)) {
      naming = null;
      silentTicks = 0;
      source = owner.giver(first, offered, voters);
      if (!source.equals(first)) {
        LOG.info("{} is to give the checkpoint", source.name());
      }
      request = new PeerMessage.Fetch(request.transfer() + 1, PeerMessage.Want.FRESH);
      peers.send(source, request);
    }
  }

  void received(PeerMessage.Chunk chunk) {
    if (copy != null && copy.received(chunk)) {
      silentTicks = 0;
    }
  }

  /** Returns whether this answers one of the copy's probes. */
  boolean echoed(long nonce) {
    return copy != null && copy.echoed(nonce);
  }

  /** Asks again, or gives up on a source that is gone. */
  void tick() {
    absentTicks = peers.running().containsKey(source) ? 0 : absentTicks + 1;
    if (++ticks % RENEWAL_TICKS == 0 && !source.equals(first)) {
      // The leader's pin keeps the log that this node will need next.
      peers.send(first, firstRequest);
    }
    if (naming != null) {
      if (++silentTicks >= MAX_SILENT_TICKS) {
        fail("too few members have heard of the refill");
      }
    } else if (copy == null) {
      // Writing a fresh checkpoint may take the source any time, and each new fetch needs another.
      silentTicks = isBestSource() ? 0 : silentTicks + 1;
      boolean chosen = !source.equals(first) && absentTicks == 0;
      if (isOverdue(chosen ? Math.max(patienceTicks, MAX_SILENT_TICKS) : patienceTicks)) {
        fail(SILENT);
      } else {
        peers.send(source, request);
      }
    } else if (copy.isWaiting()) {
      silentTicks++;
      if (isOverdue(Math.max(patienceTicks, MAX_SILENT_TICKS))) {
        fail(SILENT);
      } else if (silentTicks > 1) {
        copy.askAgain();
      }
    }
  }

  /** Whether the source leads, or runs while nobody else does. */
  private boolean isBestSource() {
    Member leader = peers.claimedLeader();
    return leader == null ? absentTicks == 0 : leader.equals(source);
  }

  private boolean isOverdue(int limitTicks) {
    return silentTicks >= limitTicks || absentTicks > MAX_SILENT_TICKS;
  }

  private void fail(String why) {
    if (copy != null) {
      copy.fail(why);
    } else {
      owner.failed(source, why, false);
    }
  }
}
