package interisland.dtn.directory;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.Cbor;
import interisland.base.store.Keyspace;
import interisland.base.store.Store;
import interisland.base.time.MissionClock;
import interisland.dtn.link.Link;
import interisland.dtn.link.custody.Notices;
import interisland.dtn.link.routing.Topology;
import interisland.federation.Federation;
import interisland.federation.Party;
import interisland.federation.trust.Curves;
import interisland.federation.trust.PartyKey;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A relay's knowledge of its federation. It starts from the relay's files, learns from its
 * neighbours as an island does, and takes what an operator changes in the files. The relay's loop
 * owns it.
 */
public final class RelayDirectory {
  private static final byte[] LAST_FILES = Keyspace.DIRECTORY.key(6).toBytes();
  private static final byte[] ELAPSED = Keyspace.CLOCK.key(1).toBytes();
  private static final long SAVE_ELAPSED_MS = 60_000;

  /** What the files said when they were last taken. */
  private record Taken(Federation federation, String newestKey) {}

  private final FederationState federationState;
  private final MissionClock clock;
  private final RandomGenerator random;

  /** The elapsed time of all this relay's runs, less that of this one. */
  private final long lead;

  private long savedElapsed;
  private Consumer<Topology> listener = _ -> {};
  private @Nullable Rotation rotation;

  /** Uses the files only if the store has nothing yet; {@link #take} does otherwise. */
  public RelayDirectory(
      String name,
      Federation file,
      List<PartyKey> keys,
      Store store,
      Curves curves,
      Link.Surroundings node) {
    clock = node.clock();
    random = node.random();
    byte[] saved = store.get(ELAPSED);
    lead = saved == null ? 0 : Cbor.decode(saved, Long.class) - clock.elapsed();
    federationState = new FederationState(name, store, curves, node.alarms(), this::changed);
    if (!federationState.isFounded()) {
      remember(file, keys.getFirst());
      federationState.found(file, keys);
      federationState.expectFullPlan();
    }
  }

  /** Each start is a new life, as the disk may be older than what we have confirmed. */
  public void start(Notices notices, Consumer<Topology> changes) {
    Gossip gossip = new Gossip(federationState, notices, random::nextLong);
    rotation = new Rotation(federationState, gossip);
    if (federationState.store.get(ELAPSED) == null) {
      rotation.restartOverlap(elapsed());
    }
    listener = changes;
    gossip.resume(clock.now());
    notices.listen(gossip::receive);
  }

  public Topology topology() {
    return federationState.topology();
  }

  public DirectoryStatus status() {
    return rotation().status(clock.now() - elapsed());
  }

  /** Does what is due. Call it a few times a second. */
  public void tend() {
    long elapsed = elapsed();
    if (elapsed - savedElapsed > SAVE_ELAPSED_MS) {
      savedElapsed = elapsed;
      federationState.store.put(ELAPSED, Cbor.encode(elapsed));
    }
    rotation().advance(elapsed);
    rotation().gossip().due(clock).forEach(party -> rotation().gossip().send(party, clock.now()));
    rotation().gossip().toRemind().forEach(rotation().gossip()::remind);
  }

  /**
   * Takes what has changed in the files since they were last taken, or has a later version than we
   * know, so that an outdated line that nobody touched undoes nothing. A new last private key
   * begins a rotation.
   */
  public void take(Federation file, List<PartyKey> keys) {
    federationState.requireNotAnothers(file);
    Taken last = Cbor.decode(requireNonNull(federationState.store.get(LAST_FILES)), Taken.class);
    List<Statement.Body> edits = new ArrayList<>();
    for (Party party : last.federation().parties()) {
      if (file.party(party.name()) == null) {
        edits.add(new Statement.Terms(party.name(), null));
      }
    }
    Set<Statement.Body> before = new HashSet<>(Amendments.bodies(last.federation()));
    Amendments.bodies(file.withAuthority()).stream()
        .filter(
            body ->
                isNewer(file, body.subject())
                    || (!before.contains(body) && !isOutdated(file, body)))
        .forEach(edits::add);
    federationState.takeTitles(file);
    PartyKey newest = keys.getLast();
    String text = newest.publicKey().text();
    if (!edits.isEmpty()) {
      federationState.hold(
          keys.stream()
              .filter(
                  key ->
                      requireNonNull(file.party(federationState.self))
                          .keys()
                          .contains(key.publicKey().text()))
              .toList());
      federationState.overrule(edits, file);
      rotation().gossip().renew(clock.now());
    }
    if (!text.equals(last.newestKey()) && !federationState.ownKeys().contains(text)) {
      if (federationState.switchedAt() != 0) {
        federationState.retireKeys();
      }
      rotation().begin(newest.privateText());
    }
    remember(file, newest);
  }

  private boolean isNewer(Federation file, String subject) {
    return file.version(subject) > federationState.federation().version(subject);
  }

  /**
   * An entry of an export that is older than what we have learnt. A file with no versions may be
   * written by hand, so only a retired key shows its age.
   */
  private boolean isOutdated(Federation file, Statement.Body body) {
    Federation known = federationState.federation();
    boolean older =
        body instanceof Statement.Contacts
            ? PlanChanges.newest(file) < PlanChanges.newest(known)
            : body.versionIn(file) < body.versionIn(known);
    return older
        && (!file.versions().isEmpty()
            || (body instanceof Statement.Keys keys
                && RetiredKeys.load(federationState.store)
                    .areRevivedBy(keys, federationState.federation())));
  }

  private void remember(Federation file, PartyKey newest) {
    federationState.store.put(
        LAST_FILES, Cbor.encode(new Taken(file.withAuthority(), newest.publicKey().text())));
  }

  private long elapsed() {
    return clock.elapsed() + lead;
  }

  private void changed() {
    listener.accept(federationState.topology());
  }

  private Rotation rotation() {
    return requireNonNull(rotation, "the directory has not started");
  }
}
