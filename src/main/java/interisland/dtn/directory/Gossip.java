package interisland.dtn.directory;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.Cbor;
import interisland.base.codec.MalformedException;
import interisland.base.health.AlarmKind;
import interisland.base.store.Keyspace;
import interisland.base.time.MissionClock;
import interisland.dns.Name;
import interisland.dtn.link.custody.CustodyQueue;
import interisland.dtn.link.custody.Notices;
import interisland.dtn.link.frame.Packet;
import interisland.dtn.link.routing.Topology;
import interisland.federation.Federation;
import interisland.federation.Party;
import interisland.federation.plan.Routes;
import interisland.federation.trust.Keyring;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Passes a book's statements from neighbour to neighbour, so that each crosses a link at most once
 * each way, and learns who knows our keys. It repeats only what is unanswered a round trip later. A
 * party that has lost its state may be unable to say so, for want of the plan or of a key, so a
 * silent neighbour is sent the whole log unasked, unless it could have answered an invitation. The
 * store's owner owns it. Only {@link #due} and {@link #toRemind} depend on the node; the rest is
 * deterministic.
 */
final class Gossip {
  private static final byte[] LIFE = Keyspace.DIRECTORY.key(2).toBytes();
  private static final int PEERS = 3;
  private static final long MARGIN_MS = 30_000;
  private static final long MARGIN_REAL_MS = 3000;
  private static final int MAX_DOUBLINGS = 10;

  /** Two hours at least, as a notice may be waiting for its way round a dead relay. */
  private static final int REPEATS_BEFORE_ALARM = 8;

  private static final AlarmKind UNANSWERED = AlarmKind.DIRECTORY_UNANSWERED;

  /** Bounds the work of one command. */
  private static final int MAX_DUE = 16;

  private static final int MAX_LOOKS = 128;

  /** The most bytes of the log that may go to a neighbour that is not known to be listening. */
  private static final int UNASKED_BYTES = 4096;

  /** A neighbour within this round trip is asked first. */
  private static final long NEAR_MS = 10_000;

  /** The longest step from one life to the next, in milliseconds of the clock: about 5 hours. */
  private static final long MAX_STRIDE = 1 << 24;

  final Wishes wishes;
  final Witnesses witnesses;
  final ForgottenJoins joins;
  private final FederationState federationState;
  private final Briefings briefings;
  private final LongSupplier chance;
  private final Notices notices;
  private final Batches batches;
  private final Map<String, GossipState> peers = new TreeMap<>();

  /** For each silent neighbour, how long our log was when it was reminded. Not stored. */
  private final Map<String, Long> reminded = new TreeMap<>();

  /** The sites whose wish has come since they were last sent anything. It steers only the link. */
  private final Set<String> wishing = new HashSet<>();

  private long life;
  private @Nullable Topology indexed;
  private NavigableSet<String> neighbours = new TreeSet<>();

  /** The neighbours that lack some of our log, while that ends at {@link #behindAt}. */
  private NavigableSet<String> behind = new TreeSet<>();

  private long behindAt = GossipState.NOTHING;
  private String lookedAt = "";

  /**
   * Loads what the store has.
   *
   * @param chance gives numbers that this party did not have before it last lost its store
   */
  Gossip(FederationState federationState, Notices notices, LongSupplier chance) {
    this.federationState = federationState;
    this.chance = chance;
    briefings = federationState.briefings;
    wishes = new Wishes(federationState);
    witnesses = new Witnesses(federationState);
    joins = new ForgottenJoins(federationState, witnesses);
    this.notices = notices;
    batches = new Batches(federationState.store);
    byte[] saved = federationState.store.get(LIFE);
    life = saved == null ? 0 : new ByteReader(saved).varint();
    federationState.store.scanPrefix(
        Keyspace.DIRECTORY.key(PEERS).toBytes(),
        (_, row) -> {
          GossipState peer = Cbor.decode(row, GossipState.class);
          peers.put(peer.name, peer);
          return true;
        });
  }

  long life() {
    return life;
  }

  /** Has every neighbour send its whole log again, and offers ours again. */
  void renew(long now) {
    begin(now > life ? now : after(life), GossipState::restart);
  }

  /**
   * Begins a new life and offers our log again, but what we have read of the neighbours' logs still
   * counts. A neighbour that we cannot yet tell of the new life goes on from there.
   */
  void resume(long now) {
    begin(now > life ? now : after(life), GossipState::offerAgain);
  }

  /**
   * A lost store may have had later lives than any that we know of. A neighbour that remembered the
   * very life that we took would go on from where that store had got to, so the step is by chance.
   */
  private long after(long known) {
    return known + 1 + Math.floorMod(chance.getAsLong(), MAX_STRIDE);
  }

  private void begin(long next, Consumer<GossipState> forget) {
    life = next;
    federationState.store.put(LIFE, new ByteWriter().varint(life).toBytes());
    for (GossipState peer : peers.values()) {
      forget.accept(peer);
      save(peer);
    }
  }

  /** The parties that have not said that they know our present keys. */
  List<String> unawareOfKeys() {
    long version = federationState.keysVersion(federationState.self);
    return federationState.federation().parties().stream()
        .filter(
            party -> party.kind() != Party.Kind.AGENT && !party.name().equals(federationState.self))
        .map(Party::name)
        .filter(name -> peer(name).keysKnown < version)
        .toList();
  }

  /** The neighbours that have not said that they have all our statements. */
  List<String> neighboursBehind() {
    return List.copyOf(behind());
  }

  /** The parties that may know of joins which this island has forgotten. */
  List<String> unheardOfJoins() {
    return joins.areAwaited() || joins.isFirstAwaited()
        ? joins.unheard(neighbours(), this::hasReturnedAll)
        : List.of();
  }

  boolean hasReturnedAll(String neighbour) {
    return peer(neighbour).hasReturnedAll();
  }

  private NavigableSet<String> behind() {
    NavigableSet<String> all = neighbours();
    if (behindAt != federationState.log.end()) {
      behindAt = federationState.log.end();
      behind =
          all.stream()
              .filter(name -> isBehind(peer(name)))
              .collect(Collectors.toCollection(TreeSet::new));
    }
    return behind;
  }

  private boolean isBehind(GossipState peer) {
    return lacksAfter(peer, peer.has());
  }

  private boolean lacksAfter(GossipState peer, long position) {
    return briefings.isOwed(peer.name)
        || position < federationState.log.endFor(briefings.audiencesOf(peer.name));
  }

  /** Whether {@link #wish} should be called now. */
  boolean isWishDue() {
    String authority = wishes.authority();
    return wishes.isDue(authority == null ? GossipState.NOTHING : peer(authority).has());
  }

  /** See {@link Wishes#ask}. */
  boolean ask(Name name) {
    String authority = wishes.authority();
    return wishes.ask(
        name,
        authority != null && peer(authority).hasReturnedAll()
            ? peer(authority).confirmed
            : GossipState.NOTHING);
  }

  /** In a new life, a headquarters that the site goes or returns to briefs it in full. */
  void wish() {
    if (isWishDue()) {
      String former = wishes.authority();
      wishes.write();
      indexed = null;
      if (former != null && !former.equals(wishes.authority())) {
        renew(life);
      }
    }
  }

  /** A packet from one party is about to be passed on to another, which must know its key. */
  void introduce(String writer, String reader, long now) {
    if (briefings.introduce(writer, reader)) {
      send(reader, now);
    }
  }

  /** A briefing puts no other neighbour behind, so they need not all be looked at again. */
  private void writeBriefing(String party) {
    boolean current = behindAt == federationState.log.end();
    briefings.write(party).forEach(other -> noteIfBehind(peer(other)));
    behindAt = current ? federationState.log.end() : behindAt;
  }

  /** Parties that {@link #send} should be called for now. Many are looked at in turns. */
  List<String> due(MissionClock clock) {
    NavigableSet<String> waiting = behind();
    if (isAnnouncing()) {
      waiting = new TreeSet<>(waiting);
      waiting.addAll(unawareOfKeys());
    }
    List<String> due = new ArrayList<>();
    for (int left = Math.min(MAX_LOOKS, waiting.size()); left > 0 && due.size() < MAX_DUE; left--) {
      String name = Objects.requireNonNullElse(waiting.higher(lookedAt), waiting.first());
      lookedAt = name;
      if (!isOutOfReach(name)
          && isDue(peer(name), clock)
          && federationState.topology().knows(name)
          && notices.canReach(name)) {
        due.add(name);
      }
    }
    return due;
  }

  private boolean isOutOfReach(String party) {
    return notices.isOutOfReach(party) && federationState.topology().routes().plan().isLeaf(party);
  }

  /** The neighbours that {@link #remind} should be called for now: once in each silence. */
  List<String> toRemind() {
    Set<String> silent = notices.silent();
    reminded.keySet().retainAll(silent);
    return silent.stream()
        .filter(name -> !notices.isOutOfReach(name) && needsReminder(name))
        .filter(notices::canReach)
        .sorted()
        .limit(MAX_DUE)
        .toList();
  }

  private boolean needsReminder(String name) {
    return (briefings.isBriefed(name) && !reminded.containsKey(name))
        || lacksAfter(peer(name), reminded.getOrDefault(name, 0L));
  }

  /**
   * Sends a neighbour what it lacks. Custody holds this reminder until the neighbour has it, so it
   * is not repeated.
   */
  void remind(String neighbour) {
    briefings.oweAll(neighbour);
    writeBriefing(neighbour);
    noteIfBehind(peer(neighbour));
    Batches.cut(0, federationState.log.end(), lacking(peer(neighbour), 0))
        .forEach(fragment -> post(CustodyQueue.reminders(neighbour), 0, fragment));
    reminded.put(neighbour, federationState.log.end());
  }

  void send(String party, long now) {
    writeBriefing(party);
    GossipState peer = peer(party);
    boolean repeat = !hasNews(peer);
    if (neighbours().contains(party) && isBehind(peer)) {
      sendLog(peer, repeat ? peer.confirmed : Math.max(peer.sent, peer.confirmed), now);
    }
    if (awaitsKeys(peer)) {
      post(party, new Notice.KeysQuestion());
      peer.keysAsked = federationState.keysVersion(federationState.self);
    }
    if (wishing.remove(party) || wishes.isUnread(party, peer.has())) {
      notices.hurry(party);
    }
    peer.repeats = repeat ? peer.repeats + 1 : 0;
    peer.sentAt = now;
    if (peer.repeats >= REPEATS_BEFORE_ALARM) {
      federationState.alarms.raise(
          UNANSWERED,
          party,
          "it does not acknowledge the parties, keys and plans that it is sent again and again."
              + " Check that it runs, and has our keys");
    }
    save(peer);
  }

  /**
   * Each copy of a long stretch would lie in custody for as long as its neighbour is away. So a
   * near one is first sent an empty batch, and the stretch follows its acknowledgement.
   */
  private void sendLog(GossipState peer, long from, long now) {
    StatementLog log = federationState.log;
    peer.hailed =
        !peer.listening
            && log.exceeds(briefings.audiencesOf(peer.name), peer.has(), UNASKED_BYTES)
            && isNear(peer.name, now);
    peer.listening = false;
    peer.sent = peer.hailed ? from : log.end();
    long start = Math.max(0, from);
    long readerLife = !peer.hailed && peer.gave > start ? peer.life : 0;
    (peer.hailed
            ? Batches.cut(0, 0, List.of())
            : Batches.cut(start, log.end(), lacking(peer, Math.max(start, peer.gave))))
        .forEach(fragment -> post(lane(peer.name), readerLife, fragment));
  }

  /** A new site is about to be founded from its excerpt of all that is known here. */
  void founds(String site) {
    GossipState peer = peer(site);
    peer.foundedAt = federationState.log.end();
    briefings.open(site);
    save(peer);
  }

  private List<Statement.Signed> lacking(GossipState peer, long after) {
    return federationState
        .log
        .after(briefings.audiencesOf(peer.name), Math.max(after, peer.foundedAt))
        .map(row -> briefings.itemFor(peer.name, row))
        .map(item -> joins.areAwaited() ? Briefings.withoutVacancies(item) : item)
        .toList();
  }

  private boolean isNear(String party, long now) {
    Routes routes = federationState.topology().routes();
    return routes.roundTrip(federationState.self, party, now).orElse(Long.MAX_VALUE)
        < now + NEAR_MS;
  }

  /** Takes a notice, which may hold anything. */
  void receive(Packet packet) {
    Topology topology = federationState.topology();
    String from = topology.name(packet.source()).orElse("");
    byte[] plain = topology.keyring().open(from, Notice.context(), packet.sealed()).orElse(null);
    if (plain == null) {
      return; // from a party or key whose statement is still on its way; it will be repeated
    }
    GossipState peer = peer(from);
    try {
      receive(peer, Notice.read(plain));
    } catch (MalformedException e) {
      federationState.alarms.report(
          AlarmKind.BAD_LETTER, from, "a notice was discarded: " + e.getMessage());
    }
    if (!awaitsKeys(peer) && (!isBehind(peer) || !neighbours().contains(from))) {
      federationState.alarms.clear(UNANSWERED, from);
    }
    save(peer);
    if (federationState.takeNeedToReread()) {
      renew(life);
    }
  }

  private void receive(GossipState peer, Notice notice) {
    if (notice.life() < peer.life) {
      // Unless this is a late copy, it has lost its disk and its clock is behind its last life.
      if (!(notice.body() instanceof Notice.Ack)) {
        acknowledge(peer);
      }
      return;
    }
    if (notice.life() > peer.life) {
      briefings.oweAll(peer.name);
      if (peer.life != 0) {
        peer.restart();
        batches.forget(peer.name);
      }
    }
    peer.life = notice.life();
    if (notice.readerLife() != 0 && notice.readerLife() != life) {
      acknowledge(peer); // it may hear of our new life in no other way
      return;
    }
    switch (notice.body()) {
      case Notice.Piece fragment -> read(peer, fragment);
      case Notice.Ack ack -> {
        if (ack.theirLife() == life) {
          peer.owed = Objects.requireNonNullElse(peer.owed, ack.owed());
          peer.listening |= peer.hailed;
          peer.hailed = false;
          peer.confirmed =
              Math.max(peer.confirmed, Math.min(ack.position(), federationState.log.end()));
          if (peer.strayed && !isBehind(peer)) {
            peer.strayed = false;
            indexed = null;
          }
          if (briefings.sites().contains(peer.name)) {
            federationState.log.dropAsides(peer.name, peer.confirmed);
          }
        } else if (ack.theirLife() > life) {
          begin(after(ack.theirLife()), GossipState::restart);
        }
      }
      case Notice.Other _ -> {}
      case Notice.KeysQuestion _ -> answerKeys(peer.name);
      case Notice.KeysAnswer answer ->
          peer.keysKnown =
              Math.max(
                  peer.keysKnown,
                  Math.min(answer.version(), federationState.keysVersion(federationState.self)));
    }
  }

  private void read(GossipState peer, Notice.Piece fragment) {
    batches.keep(peer.name, fragment);
    boolean took = false;
    for (var batch = batches.take(peer.name, peer.read);
        batch.isPresent();
        batch = batches.take(peer.name, peer.read)) {
      boolean hadAll = !isBehind(peer);
      take(peer, batch.get());
      // What a briefed site gives can add a briefing to the log, which it must be sent.
      peer.gave = hadAll && !briefings.isBriefed(peer.name) ? federationState.log.end() : peer.gave;
      peer.read = Math.max(peer.read, batch.get().to());
      took = true;
    }
    // One that is no neighbour hears of a new life of ours in no other way.
    boolean stranger = peer.confirmed == GossipState.NOTHING && !neighbours().contains(peer.name);
    if (took || stranger) {
      acknowledge(peer);
    }
    if (wishing.contains(peer.name)) {
      notices.hurry(peer.name); // its next wish waits for this acknowledgement
    }
    if (took && stranger) {
      peer.strayed = true;
      neighbours.add(peer.name);
    }
  }

  private void acknowledge(GossipState peer) {
    long end = federationState.log.endFor(briefings.audiencesOf(peer.name));
    post(peer.name, new Notice.Ack(peer.life, peer.read, peer.has() < end ? end : 0));
  }

  private void take(GossipState peer, Batches.Batch batch) {
    List<Statement.Signed> run = new ArrayList<>();
    for (Statement.Signed item : batch.statements()) {
      if (!Aside.isOne(item)) {
        run.add(item);
      } else if (batch.to() > peer.read) { // a late copy of an aside would undo a newer one
        accept(peer, run);
        run.clear();
        federationState.attempt(peer.name, () -> hear(peer, Aside.read(item)));
      }
    }
    accept(peer, run);
  }

  private void accept(GossipState peer, List<Statement.Signed> statements) {
    for (Statement.Body news : federationState.accept(peer.name, statements)) {
      if (news instanceof Statement.Keys keys && keys.keys().size() > 1 && awaitsUs(keys.name())) {
        answerKeys(keys.name());
      }
    }
  }

  /** Another site of our fleet may not know us. It asks if it does. */
  private boolean awaitsUs(String party) {
    Federation known = federationState.federation();
    return !party.equals(federationState.self)
        && (known.excerpt() == null || FleetIndex.hubOf(known, party) == null);
  }

  private void hear(GossipState peer, Aside aside) {
    String authority = aside instanceof Aside.Wish ? federationState.self : peer.name;
    if (!federationState.isAuthority(authority)) {
      return;
    }
    switch (aside) {
      case Aside.Wish wish -> {
        briefings.hear(peer.name, wish, peer.read == 0);
        wishing.add(peer.name);
        indexed = neighbours.contains(peer.name) ? indexed : null;
      }
      case Aside.Briefing briefing -> wishes.hear(peer.name, briefing);
      case Aside.Deposit deposit -> federationState.log.keepFor(peer.name, deposit.statement());
    }
  }

  private void answerKeys(String party) {
    post(party, new Notice.KeysAnswer(federationState.keysVersion(party)));
  }

  private boolean isAnnouncing() {
    return federationState.ownKeys().size() > 1 && federationState.switchedAt() == 0;
  }

  private boolean awaitsKeys(GossipState peer) {
    return isAnnouncing() && peer.keysKnown < federationState.keysVersion(federationState.self);
  }

  private boolean hasNews(GossipState peer) {
    return (neighbours().contains(peer.name)
            && !peer.hailed
            && lacksAfter(peer, Math.max(peer.sent, peer.has())))
        || (awaitsKeys(peer) && peer.keysAsked < federationState.keysVersion(federationState.self));
  }

  private boolean isDue(GossipState peer, MissionClock clock) {
    long now = clock.now();
    if (hasNews(peer) || now < peer.sentAt) {
      return true;
    }
    long margin = MARGIN_MS + clock.during(MARGIN_REAL_MS);
    long wait = MARGIN_MS * ((1L << Math.min(peer.repeats, MAX_DOUBLINGS)) - 1);
    return now > peer.sentAt + margin + wait
        && now
            > federationState
                    .topology()
                    .routes()
                    .roundTrip(federationState.self, peer.name, peer.sentAt + margin)
                    .orElse(0)
                + wait;
  }

  /**
   * The custodians that we have contacts with, straight or through agents, the parties that we
   * brief or are briefed by, and those that have strayed to us.
   */
  private NavigableSet<String> neighbours() {
    Topology topology = federationState.topology();
    if (!topology.equals(indexed)) {
      indexed = topology;
      behindAt = GossipState.NOTHING;
      neighbours =
          new TreeSet<>(Witnesses.beyond(topology, federationState.self, Party.Kind.AGENT::equals));
      Stream<String> strays = peers.values().stream().filter(it -> it.strayed).map(it -> it.name);
      Stream.of(briefings.served(), Stream.ofNullable(wishes.authority()), strays)
          .flatMap(names -> names)
          .filter(topology::has)
          .forEach(neighbours::add);
    }
    return neighbours;
  }

  private void post(String party, Notice.Body body) {
    post(lane(party), 0, body);
  }

  private CustodyQueue lane(String party) {
    return new CustodyQueue(Packet.NOTICE_PRIORITY, party, federationState.self);
  }

  private void post(CustodyQueue lane, long readerLife, Notice.Body body) {
    String party = lane.destination();
    Topology topology = federationState.topology();
    if (topology.knows(party)) {
      // After a loss of state at either end, there is no telling which of our keys it accepts.
      boolean opening =
          body instanceof Notice.Ack || (body instanceof Notice.Piece piece && piece.from() == 0);
      Keyring usual = topology.keyring();
      for (Keyring voice : opening ? usual.voices() : List.of(usual)) {
        byte[] sealed =
            voice.seal(party, Notice.context(), new Notice(life, readerLife, body).toBytes());
        Packet packet =
            Packet.notice(topology.number(federationState.self), topology.number(party), sealed);
        notices.send(lane, packet);
      }
    }
  }

  /** A party with no row yet gets a blank one, which only {@link #save} keeps. */
  private GossipState peer(String name) {
    GossipState peer = peers.get(name);
    if (peer == null) {
      peer = new GossipState();
      peer.name = name;
    }
    return peer;
  }

  private void noteIfBehind(GossipState peer) {
    if (isBehind(peer) && neighbours.contains(peer.name)) {
      behind.add(peer.name);
    } else {
      behind.remove(peer.name);
    }
  }

  private void save(GossipState peer) {
    noteIfBehind(peer);
    peers.put(peer.name, peer);
    federationState.store.put(
        Keyspace.DIRECTORY.key(PEERS).text(peer.name).toBytes(), Cbor.encode(peer));
  }
}
