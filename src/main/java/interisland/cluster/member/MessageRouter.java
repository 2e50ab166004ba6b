package interisland.cluster.member;

import interisland.cluster.apply.Applier;
import interisland.cluster.apply.Comparer;
import interisland.cluster.apply.Return;
import interisland.cluster.log.ClusterStatus.Condition;
import interisland.cluster.log.Environment;
import interisland.cluster.log.Member;
import interisland.cluster.message.PeerMessage;
import interisland.cluster.message.Peers;
import interisland.cluster.raft.RaftDriver;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Hands each message from a peer to the part of the node that it is for. The raft loop owns it. */
record MessageRouter(
    Node node,
    Environment environment,
    RandomGenerator random,
    Peers peers,
    StatusReporter standing,
    Applier applier,
    Comparer comparer,
    CatchUp catchUp,
    Refills refills,
    CheckpointSender sender,
    MemberChanges changes,
    FloorExchange floors,
    EffectExchange effects,
    FormatSwitch formats) {
  /** What messages read and change of the node as a whole. */
  interface Node {
    /** Null while the node is out of the log. */
    @Nullable RaftDriver raft();

    /** The position after which the running node's log starts. */
    long logBase();

    boolean leads();

    /** Whether the node's state is known to be wrong, and it waits to leave the log. */
    boolean isAstray();

    /** The node has forgotten something. It leaves the log and the fence, to be refilled. */
    void outdated(String why);

    void told(Member follower, byte[] note);

    /** Greets the peers now. */
    void report();
  }

  void handle(Member from, PeerMessage message) {
    RaftDriver driver = node.raft();
    switch (message) {
      case PeerMessage.Hello hello when !peers.confirms(hello.yours()) -> refutedBy(from);
      case PeerMessage.AskDescent ask when !peers.confirms(ask.from()) -> refutedBy(from);
      case PeerMessage.Remembered news when !peers.confirms(news.yours()) -> refutedBy(from);
      case PeerMessage.Hello hello -> {
        if (standing.voters(driver).contains(from)) {
          comparer.greeted(from, hello.doubt());
        }
        if (hello.condition() == Condition.RECOVERING) {
          peers.consentToRefill(from);
          if (driver != null) {
            // A greeting tells a recovering peer whom to ask, and that its new folder is known.
            node.report();
          }
        }
        catchUp.greeted();
        refills.recover();
      }
      case PeerMessage.MayRefill _ -> {
        peers.consented(from);
        refills.recover();
      }
      case PeerMessage.CurrentVoters reply -> changes.confirmed(reply);
      case PeerMessage.Formats theirs -> formats.heard(from, theirs);
      case PeerMessage.Offer offer -> refills.offered(offer);
      case PeerMessage.Chunk chunk -> catchUp.received(chunk);
      case PeerMessage.Present(long nonce) when catchUp.echoed(nonce) -> {}
      case PeerMessage.ChangeRefused refusal -> changes.refused(refusal);
      case PeerMessage.Noted reply -> changes.noted(reply, standing.voters(driver));
      case PeerMessage.AskApplied ask ->
          environment.state().execute(() -> applier.witnesses().heard(from, ask));
      case PeerMessage.HasApplied reply ->
          environment.state().execute(() -> applier.witnesses().heard(from, reply));
      default -> {
        if (driver != null) {
          handleRunning(from, message, driver);
        }
      }
    }
  }

  private void handleRunning(Member from, PeerMessage message, RaftDriver driver) {
    switch (message) {
      case PeerMessage.Raft(byte[] bytes) -> driver.receive(from, bytes);
      case PeerMessage.Unheard _ -> driver.unheardBy(from);
      case PeerMessage.Note(byte[] note) -> node.told(from, note);
      case PeerMessage.AskDescent ask -> {
        if (peers.tellDescent(from, ask.from())) {
          // The peer has dropped all that this node has said so far.
          node.report();
          floors.ask(driver);
          applier.onReturn(Return::askAgain);
        }
      }
      case PeerMessage.Descends _ -> driver.resumeWith(from);
      case PeerMessage.Forward(byte[] operation) -> driver.append(operation);
      case PeerMessage.Behind(long base) when driver.committed() < base ->
          catchUp.from(from, new PeerMessage.Fetch(random.nextLong(), PeerMessage.Want.NEWEST));
      case PeerMessage.WantFloor want -> floors.asked(from, want);
      case PeerMessage.GivenFloor floor -> floors.received(floor, driver);
      case PeerMessage.WantEffects want -> giveEffects(from, want);
      case PeerMessage.EffectFrames some -> effects.received(some);
      case PeerMessage.Shortcut shortcut when effects.wants(shortcut) ->
          catchUp.from(from, new PeerMessage.Fetch(random.nextLong(), PeerMessage.Want.NEWEST));
      case PeerMessage.Fetch request when !node.isAstray() -> sender.fetch(from, request);
      case PeerMessage.Read read -> sender.read(from, read);
      case PeerMessage.Unsound(long transfer) -> sender.unsound(from, transfer);
      case PeerMessage.Digest digest -> comparer.heard(from, digest);
      case PeerMessage.AskVoters ask when driver.isLeader() ->
          changes.asked(from, ask, driver, applier.undisputedBarrier());
      case PeerMessage.RollCall(long nonce) -> peers.send(from, new PeerMessage.Present(nonce));
      case PeerMessage.Present(long nonce) -> changes.present(from, nonce);
      case PeerMessage.AskNoted ask when node.leads() ->
          changes.asked(from, ask, driver, applier.store());
      case PeerMessage.Change change when driver.isLeader() ->
          changes.asked(from, change, driver, node.logBase());
      default -> {}
    }
  }

  private void refutedBy(Member peer) {
    node.outdated("is older than " + peer.name() + " remembers");
  }

  private void giveEffects(Member asker, PeerMessage.WantEffects want) {
    if (comparer.isDisputed() || node.isAstray()) {
      // The node must hear of the doubt before it answers clients.
      node.report();
      effects.giveNone(asker, want);
    } else {
      effects.give(asker, want);
    }
  }
}
