package interisland.cluster.message;

import static java.util.Objects.requireNonNull;

import interisland.base.health.AlarmKind;
import interisland.cluster.log.AddressBook;
import interisland.cluster.log.ClusterStatus;
import interisland.cluster.log.ClusterStatus.Condition;
import interisland.cluster.log.Environment;
import interisland.cluster.log.Incarnation;
import interisland.cluster.log.LogStore;
import interisland.cluster.log.Member;
import interisland.cluster.message.PeerMessage.Hello;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The other nodes: whose messages to accept, and what each last said of itself. The raft loop owns
 * it.
 */
public final class Peers {
  /** A little over the time between two greetings. */
  static final long FRESH_MS = 700;

  private static final int MAX_PEERS = 64;
  private static final long REACHABLE_MS = 1600;
  private static final long FORGET_MS = 30_000;
  private static final AlarmKind FOREIGN = AlarmKind.FOREIGN_CLUSTER;

  private static final class Peer {
    @Nullable Hello hello;
    long heardNanos;

    /** Whether its last greeting named a folder. */
    boolean hasFolder;

    /** Whether its last message came from another cluster. */
    boolean foreign;

    /** Whether its last message showed that it runs a later version than 0.5. */
    boolean listsRuns;

    /** When a message in its name last came from an address that is not believed. */
    @Nullable Long strayNanos;

    /** When the peer last agreed to a refill of this node. */
    @Nullable Long consentNanos;

    /** The earlier run of this node's that the peer last asked about. */
    @Nullable Incarnation askedAbout;
  }

  private final Member self;
  private final AddressBook addresses;
  private final Seats seats;
  private final Environment environment;
  private final Map<Member, Peer> known = new LinkedHashMap<>();
  private final KnownFolders folders;
  private final BiConsumer<Member, Incarnation> fence;
  private volatile long cluster;
  private volatile Incarnation incarnation = Incarnation.NONE;
  private boolean heard;
  private @Nullable LogStore log;

  /** The folder for which this process counts in the fence, also while it is out of the log. */
  private Incarnation lastOwn = Incarnation.NONE;

  /** Whether only a refill that is under way ties this node to its cluster. */
  private boolean clusterOnTrial;

  /** {@code fence} is told each member's latest incarnation, and this node's own. */
  public Peers(
      Member self,
      AddressBook addresses,
      Environment environment,
      BiConsumer<Member, Incarnation> fence) {
    this.fence = fence;
    folders = new KnownFolders(self, fence);
    this.self = self;
    this.addresses = addresses;
    this.environment = environment;
    seats = new Seats(self, addresses);
  }

  public String addressOf(Member member) {
    return addresses.of(member);
  }

  public long cluster() {
    return cluster;
  }

  public void setCluster(long cluster) {
    if (cluster != this.cluster) {
      folders.clear();
    }
    this.cluster = cluster;
    clusterOnTrial = false;
  }

  /** What a log remembers of the peers is true, even if the log is not trusted. */
  public void recall(LogStore source) {
    source.peers().forEach(folders::learn);
    seats.recall(source);
  }

  /** Whether each of the other voters has heard of this start, and found no fault with it. */
  public boolean allAccept(List<Member> voters) {
    return voters.stream()
        .filter(voter -> !voter.equals(self))
        .allMatch(voter -> knows(voter, incarnation));
  }

  /** Whether a peer has accepted this node's folder. One without its own cannot tell. */
  public boolean hasAccepted(Member member) {
    Hello hello = current(member);
    return hello != null && hello.condition() != Condition.RECOVERING && knows(member, incarnation);
  }

  /**
   * Whether the leader and a majority of the voters, without this node, durably know it as this
   * folder.
   */
  public boolean majorityKnows(Incarnation folder, List<Member> voters) {
    Member leader = claimedLeader();
    return (leader == null || knows(leader, folder))
        && voters.stream()
                .filter(running()::containsKey)
                .filter(voter -> knows(voter, folder))
                .count()
            > voters.size() / 2;
  }

  private boolean knows(Member peer, Incarnation folder) {
    Hello hello = current(peer);
    return hello != null && hello.yours().equals(folder);
  }

  /**
   * Speaks for the folder that a refill is about to make. A peer that hears this refuses all of the
   * member's earlier folders.
   */
  public void beginRefill(long of, Incarnation folder) {
    if (log == null) {
      clusterOnTrial = cluster == 0;
      cluster = of;
      prepare(folder);
      incarnation = folder;
    }
  }

  /** The refill is over, whether or not it made a folder. */
  public void endRefill() {
    if (log == null) {
      incarnation = Incarnation.NONE;
      setCluster(clusterOnTrial ? 0 : cluster);
    }
  }

  /** Gives a new folder's log all that this node knows of its peers. */
  public void passOn(LogStore fresh) {
    folders.copyTo(fresh);
    seats.copyTo(fresh);
  }

  /** Whether it is this process that began a folder's last run. */
  public boolean began(Incarnation run) {
    return lastOwn.sharesRunWith(run);
  }

  /**
   * Has the fence use this node's next incarnation already. Otherwise peers that hear of it would
   * drop the fence's datagrams that are still on their way.
   */
  public void prepare(Incarnation next) {
    lastOwn = next;
    fence.accept(self, next);
  }

  /** Speaks for a trusted log from now on, and keeps in it what peers have shown of themselves. */
  public void speakFor(LogStore trusted, Incarnation durable) {
    if (log == null) {
      known.values().forEach(peer -> peer.consentNanos = null);
      folders.keepIn(trusted);
      seats.keepIn(trusted);
    }
    log = trusted;
    heard &= durable.equals(incarnation);
    incarnation = durable;
  }

  public void detach() {
    log = null;
    folders.keepIn(null);
    seats.keepIn(null);
    incarnation = Incarnation.NONE;
  }

  /** Any thread may call. */
  public void send(Member to, PeerMessage message) {
    environment.network().send(addresses.of(to), encode(to, message));
  }

  /** As {@link #send}, but later messages do not wait behind it. Version 0.6 would drop it. */
  public void sendApart(Member to, PeerMessage message) {
    environment.network().sendApart(addresses.of(to), encode(to, message));
  }

  private byte[] encode(Member to, PeerMessage message) {
    return new PeerEnvelope(cluster, self, addresses.own(), to, incarnation, message).encode();
  }

  /**
   * The message to act on: none if it is for another node, or from another cluster, an unknown
   * address or an older copy of a node.
   *
   * @param isNew false for the last message of a connection that has closed, which is no sign of
   *     life
   */
  @Nullable PeerMessage admit(PeerEnvelope envelope, boolean isNew) {
    Member sender = envelope.sender();
    if (sender.equals(self) || (known.size() >= MAX_PEERS && !known.containsKey(sender))) {
      return null;
    }
    Peer peer = known.computeIfAbsent(sender, _ -> new Peer());
    long heardBefore = peer.heardNanos;
    if (isNew) {
      peer.heardNanos = environment.raft().nanos();
    }
    peer.foreign = cluster != 0 && envelope.cluster() != 0 && envelope.cluster() != cluster;
    if (peer.foreign) {
      peer.hello = null;
      environment
          .alarms()
          .raise(
              FOREIGN,
              sender.name(),
              "it was founded apart from this node, or from other files; empty the data folder of whichever node is wrong");
      return null;
    }
    Seats.Claim claim =
        isNew
            ? seats.claim(sender, envelope.address(), envelope.incarnation(), wantsRefill(envelope))
            : Seats.Claim.TAKEN;
    if (claim != Seats.Claim.TAKEN) {
      peer.strayNanos = peer.heardNanos;
      if (peer.hello != null) {
        // Another machine must not keep the member's last greeting current.
        peer.heardNanos = heardBefore;
      }
      environment
          .alarms()
          .raise(
              AlarmKind.PEER_ADDRESS,
              sender.name(),
              claim == Seats.Claim.NOT_CONFIGURED
                  ? "it speaks from %s; if it has moved there, say so under [members] in the config of %s"
                      .formatted(envelope.address(), self.name())
                  : "it speaks from %s, but a machine at %s may have been refilled in its place; stop one, and empty the other's data folder. If it then raises not-a-member, use `member replace`"
                      .formatted(envelope.address(), addresses.of(sender)));
      return null;
    }
    if (!envelope.address().equals(addresses.of(sender))) {
      // A machine that was refused above has hung up.
      return null;
    }
    if (!envelope.receiver().equals(self)) {
      // The message is for whoever had this address before. Our next greeting puts that right.
      return null;
    }
    boolean hasFolder = !envelope.incarnation().equals(Incarnation.NONE);
    peer.listsRuns = envelope.incarnation().isListed();
    PeerMessage message = envelope.message();
    if (message instanceof PeerMessage.Introduction introduction) {
      if (cluster != 0) {
        introduction.folders().forEach(this::introduce);
      }
      message = introduction.hello();
    }
    if (message instanceof PeerMessage.Descends
        && envelope.incarnation().follows(folders.of(sender))) {
      // An earlier answer has said so.
      return null;
    }
    if (hasFolder && cluster != 0 && !admitFolder(envelope, isNew)) {
      // What a folder remembers of this node is true, whether or not that folder counts.
      return switch (message) {
        case Hello hello -> new PeerMessage.Remembered(hello.yours());
        case PeerMessage.AskDescent ask -> ask;
        default -> null;
      };
    }
    if (message instanceof Hello hello) {
      peer.hello = hello;
      peer.hasFolder = hasFolder;
      if (hasFolder && log != null) {
        seats.settled(sender);
      }
      environment.alarms().clear(FOREIGN, sender.name());
      if (!isImpersonated(peer)) {
        environment.alarms().clear(AlarmKind.PEER_ADDRESS, sender.name());
      }
    }
    return message;
  }

  private static boolean wantsRefill(PeerEnvelope envelope) {
    PeerMessage message =
        envelope.message() instanceof PeerMessage.Introduction introduction
            ? introduction.hello()
            : envelope.message();
    return message instanceof Hello hello
        && hello.condition() == Condition.RECOVERING
        && envelope.incarnation().equals(Incarnation.NONE);
  }

  /** Whether the sender's folder is known to follow the last that spoke in its name. */
  private boolean admitFolder(PeerEnvelope envelope, boolean mayAsk) {
    Incarnation folder = envelope.incarnation();
    Incarnation last = folders.of(envelope.sender());
    if (folder.follows(last) || envelope.message().equals(new PeerMessage.Descends(last))) {
      folders.accept(envelope.sender(), folder);
      return true;
    }
    if (mayAsk
        && !folder.contradicts(last)
        && !(envelope.message() instanceof PeerMessage.AskDescent)) {
      send(envelope.sender(), new PeerMessage.AskDescent(last));
    }
    return false;
  }

  /**
   * Tells a peer that this folder descends from the run that it remembers. It asks for each message
   * that it drops until then, so this returns true only the first time.
   */
  public boolean tellDescent(Member to, Incarnation earlier) {
    send(to, new PeerMessage.Descends(earlier));
    Peer peer = requireNonNull(known.get(to));
    boolean first = !earlier.equals(peer.askedAbout);
    peer.askedAbout = earlier;
    return first;
  }

  /**
   * Takes a third member's memory of a peer. On an island of five, this node could otherwise make a
   * majority of an old folder and the one member that knows better.
   */
  private void introduce(Member peer, Incarnation remembered) {
    if (folders.learn(peer, remembered)) {
      seats.settled(peer);
    }
    Peer heardPeer = known.get(peer);
    if (heardPeer != null && heardPeer.listsRuns && !folders.of(peer).follows(remembered)) {
      send(peer, new PeerMessage.Remembered(remembered));
    }
  }

  private boolean isImpersonated(Peer peer) {
    return isRecent(peer.strayNanos);
  }

  private boolean isRecent(@Nullable Long nanos) {
    return nanos != null && (environment.raft().nanos() - nanos) / 1_000_000 < REACHABLE_MS;
  }

  /** Tells a peer which waits to be refilled that it may be; see {@link Seats}. */
  public void consentToRefill(Member peer) {
    if (log != null && !requireNonNull(known.get(peer)).hasFolder) {
      seats.consent(peer);
      send(peer, new PeerMessage.MayRefill());
    }
  }

  public void consented(Member peer) {
    requireNonNull(known.get(peer)).consentNanos = environment.raft().nanos();
  }

  /** Whether a majority of the voters, not counting this node, have just agreed to its refill. */
  public boolean mayRefill(List<Member> voters) {
    return voters.stream()
            .map(known::get)
            .filter(peer -> peer != null && isRecent(peer.consentNanos))
            .count()
        > voters.size() / 2;
  }

  private void clearAlarms(Member peer) {
    environment.alarms().clear(FOREIGN, peer.name());
    environment.alarms().clear(AlarmKind.PEER_ADDRESS, peer.name());
  }

  /** Checks what a peer remembers of this node. Returns false if our folder is older than that. */
  public boolean confirms(Incarnation remembered) {
    if (log != null && !heard && remembered.equals(incarnation)) {
      heard = true;
      log.setSelf(incarnation, true);
    }
    boolean current =
        log == null
            ? lastOwn.equals(Incarnation.NONE) || !lastOwn.contradicts(remembered)
            : incarnation.follows(remembered) || log.descendsFrom(remembered);
    if (!current) {
      lastOwn = Incarnation.NONE;
    }
    return current;
  }

  /** Greets the voters, the configured members and whoever has spoken lately. */
  public void greet(List<Member> voters, Function<Incarnation, Hello> hello) {
    known
        .entrySet()
        .removeIf(
            entry -> {
              boolean gone =
                  silentMs(entry.getValue()) > FORGET_MS && !isImpersonated(entry.getValue());
              if (gone) {
                clearAlarms(entry.getKey());
              }
              return gone && !voters.contains(entry.getKey());
            });
    Set<Member> all = new LinkedHashSet<>(known.keySet());
    all.addAll(voters);
    Set<String> greeted = all.stream().map(addresses::of).collect(Collectors.toSet());
    addresses.configured().stream()
        .filter(
            seed -> !greeted.contains(seed.address()) && !seed.address().equals(addresses.own()))
        .forEach(all::add);
    all.remove(self);
    for (Member member : all) {
      Peer peer = known.get(member);
      if (peer != null && silentMs(peer) > REACHABLE_MS) {
        environment.network().doubt(addresses.of(member));
      }
      Hello own = hello.apply(folders.of(member));
      send(
          member,
          peer != null && peer.listsRuns ? new PeerMessage.Introduction(folders.all(), own) : own);
    }
  }

  /** What a peer said of itself, if that was just now. */
  public @Nullable Hello current(Member member) {
    Peer peer = known.get(member);
    return peer != null && silentMs(peer) < REACHABLE_MS ? peer.hello : null;
  }

  /** The current greetings of the peers that count in quorums. */
  public Map<Member, Hello> running() {
    Map<Member, Hello> running = new LinkedHashMap<>();
    for (Member member : known.keySet()) {
      Hello hello = current(member);
      if (hello != null && hello.condition() == Condition.RUNNING) {
        running.put(member, hello);
      }
    }
    return running;
  }

  /** Whether a peer has been heard within {@link #FRESH_MS}. */
  public boolean isFresh(Member member) {
    Peer peer = known.get(member);
    return peer != null && silentMs(peer) < FRESH_MS;
  }

  /** Whether a peer has just said that it runs, with a sound state, and is ready to lead. */
  public boolean hasReturned(Member member) {
    Hello hello = isFresh(member) ? current(member) : null;
    return hello != null
        && hello.condition() == Condition.RUNNING
        && !hello.returning()
        && !hello.leaving();
  }

  /** Whether a peer last said that hosts and the lead should go elsewhere. */
  public boolean standsAside(Member member) {
    Hello hello = current(member);
    return hello != null && (hello.returning() || hello.leaving());
  }

  /** The latest committed voters, which a node outside the log learns only from greetings. */
  public List<Member> newestVoters(long ownCommitted, List<Member> ownVoters) {
    return running().values().stream()
        .filter(hello -> hello.committed() > ownCommitted)
        .max(Comparator.comparingLong(Hello::committed))
        .map(Hello::voters)
        .orElse(ownVoters);
  }

  /** How far the slowest running voter has got, of those at or past a position. */
  public long lowestCommitted(List<Member> voters, long floor) {
    return running().entrySet().stream()
        .filter(peer -> voters.contains(peer.getKey()))
        .mapToLong(peer -> peer.getValue().committed())
        .filter(committed -> committed >= floor)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** The peer that claims to lead, for a node that gets no appends to tell it. */
  public @Nullable Member claimedLeader() {
    return running().entrySet().stream()
        .filter(entry -> entry.getValue().leading())
        .max(Comparator.comparingLong(entry -> entry.getValue().committed()))
        .map(Map.Entry::getKey)
        .orElse(null);
  }

  public List<ClusterStatus.Peer> status(List<Member> voters) {
    return Stream.concat(voters.stream(), known.keySet().stream())
        .distinct()
        .filter(member -> !member.equals(self))
        .map(this::status)
        .toList();
  }

  private ClusterStatus.Peer status(Member member) {
    Peer peer = known.get(member);
    if (peer == null || peer.hello == null) {
      return new ClusterStatus.Peer(member, false, -1, Condition.STOPPED, 0, false);
    }
    return new ClusterStatus.Peer(
        member,
        current(member) != null,
        silentMs(peer),
        peer.hello.condition(),
        peer.hello.committed(),
        peer.hello.diskNearlyFull());
  }

  private long silentMs(Peer peer) {
    return (environment.raft().nanos() - peer.heardNanos) / 1_000_000;
  }
}
