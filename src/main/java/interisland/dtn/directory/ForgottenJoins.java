package interisland.dtn.directory;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.health.AlarmKind;
import interisland.base.health.Refusal;
import interisland.base.store.Keyspace;
import interisland.base.store.Store;
import interisland.federation.Deed;
import interisland.federation.Deeds;
import interisland.federation.Federation;
import interisland.federation.Party;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;

/**
 * The doubt of a restored island whether it knows every site of a fleet. Sites take headquarters'
 * word that a suffix is nobody's, and a zone list's word that no site's suffix lies below. So such
 * an island gives neither until those who store joins have returned all their statements. An
 * authority whose backup shows no fleet may have forgotten its <em>first</em> site. It only denies
 * none of its own names, until its {@link Witnesses} have returned theirs. The store's owner owns
 * it.
 */
final class ForgottenJoins {
  /** A row that is there while the doubt lasts. It is empty if the backup showed a fleet. */
  private static final byte[] KEY = Keyspace.DIRECTORY.key(18).toBytes();

  /** The first of the node numbers that are given out since the last restore. */
  private static final byte[] NUMBERS = Keyspace.DIRECTORY.key(24).toBytes();

  private static final long LEAST_FRESH_NUMBER = 1_000_000;
  private static final long FRESH_NUMBERS = 1_000_000_000;

  private final FederationState directory;
  private final Witnesses witnesses;
  private boolean awaited;
  private boolean firstAwaited;

  ForgottenJoins(FederationState directory, Witnesses witnesses) {
    this.witnesses = witnesses;
    this.directory = directory;
    byte[] row = directory.store.get(KEY);
    awaited = row != null && row.length == 0;
    firstAwaited = row != null && !awaited;
  }

  boolean areAwaited() {
    return awaited;
  }

  boolean isFirstAwaited() {
    return firstAwaited;
  }

  /** Whether this island is a headquarters, or holds the suffix above a site of a fleet. */
  private boolean wouldMatter() {
    Federation known = directory.federation();
    List<String> hubs =
        known.parties().stream()
            .filter(Party::authority)
            .map(Party::name)
            .filter(hub -> new FleetIndex(known, hub).topicSites().size() > Excerpts.FEW_SITES)
            .toList();
    boolean nearFleet = !hubs.isEmpty() || known.excerpt() != null;
    return !directory.briefings.sites().isEmpty()
        || hubs.contains(directory.self)
        || (nearFleet && isAboveSite(known));
  }

  private boolean isAboveSite(Federation known) {
    Deeds deeds = known.deeds();
    for (Deed deed : deeds.all()) {
      Deed above = deeds.above(deed.suffix());
      if (above != null
          && above.holder().equals(directory.self)
          && !deed.holder().equals(directory.self)
          && FleetIndex.hubOf(known, deed.holder()) != null) {
        return true;
      }
    }
    return false;
  }

  /**
   * Where the search for a free node number begins. A forgotten party may have any low one, so each
   * restore draws a new range from its epoch.
   */
  static long firstNumber(Store store) {
    byte[] row = store.get(NUMBERS);
    return row == null ? 1 : new ByteReader(row).varint();
  }

  /** Tests whether a party has been given its number since the restore, if that drew a range. */
  static Predicate<Party> isNewcomer(Store store) {
    long first = firstNumber(store);
    return party ->
        first >= LEAST_FRESH_NUMBER
            && party.number() >= first
            && party.number() < first + Amendments.MAX_PARTIES;
  }

  /**
   * Refuses a new party whose number may be a forgotten one's. An entry with a version is not new:
   * it was exported by a party that knows of its join.
   */
  void requireSafeNumbers(Federation file) {
    Federation known = directory.federation();
    for (Party party : file.parties()) {
      if ((awaited || firstAwaited)
          && known.party(party.name()) == null
          && Statement.Terms.of(party).versionIn(file) == 0
          && !isNewcomer(directory.store).test(party)) {
        throw new Refusal(
            Refusal.Reason.CONFLICT,
            ("a party that joined after this island's backup may have the number %d. Wait until"
                    + " `awaits-joins` has cleared, or give %s a number that is surely free, such as %d")
                .formatted(
                    party.number(),
                    party.name(),
                    RetiredNumbers.firstFree(directory.store, known)));
      }
    }
  }

  /** Begins the doubt after a restore, and says whether there is any. */
  boolean await(long epoch) {
    long first = LEAST_FRESH_NUMBER + Math.floorMod(epoch, FRESH_NUMBERS);
    directory.store.put(NUMBERS, new ByteWriter().varint(first).toBytes());
    witnesses.restored();
    awaited |= wouldMatter();
    firstAwaited = !awaited && directory.isAuthority(directory.self);
    if (awaited || firstAwaited) {
      directory.store.put(KEY, new byte[awaited ? 0 : 1]);
    }
    return awaited || firstAwaited;
  }

  /** The parties that must still return their statements. A newcomer has none to return. */
  List<String> unheard(Collection<String> all, Predicate<String> heard) {
    if (firstAwaited) {
      return witnesses.unheard(heard);
    }
    List<String> newcomers =
        directory.federation().parties().stream()
            .filter(isNewcomer(directory.store))
            .map(Party::name)
            .toList();
    List<String> neighbours = all.stream().filter(name -> !newcomers.contains(name)).toList();
    return storing(neighbours).stream().filter(heard.negate()).toList();
  }

  /** Any one of these may have been out of reach at a join, so all must be heard. */
  private List<String> storing(Collection<String> neighbours) {
    List<String> near = witnesses.keepers().stream().filter(neighbours::contains).toList();
    if (!near.isEmpty()) {
      return near;
    }
    List<String> authorities = neighbours.stream().filter(directory::isAuthority).toList();
    return authorities.isEmpty() ? List.copyOf(neighbours) : authorities;
  }

  /** Ends the doubt, and tells the sites what it held back. */
  void returned() {
    if (awaited) {
      directory.briefings.oweVacancies();
    }
    awaited = false;
    firstAwaited = false;
    directory.store.delete(KEY);
  }

  void showAlarm(List<String> unheard) {
    if (unheard.isEmpty()) {
      directory.alarms.clear(AlarmKind.AWAITS_JOINS, directory.self);
    } else if (firstAwaited) {
      directory.alarms.raise(
          AlarmKind.AWAITS_JOINS,
          directory.self,
          ("a first site may have joined after this island's backup, so names that its zones lack miss until it has heard from %s."
                  + " If none has joined, run `interisland resume --all --no-wait`")
              .formatted(unheard));
    } else {
      directory.alarms.raise(
          AlarmKind.AWAITS_JOINS,
          directory.self,
          ("sites may have joined after this island's backup, and %s have yet to say which."
                  + " Until then no zone of this island is published, and names that they lack miss")
              .formatted(unheard));
    }
  }
}
