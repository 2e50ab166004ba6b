package interisland.dtn.directory;

import interisland.base.health.AlarmKind;
import interisland.base.store.Keyspace;
import interisland.federation.Deed;
import interisland.federation.Deeds;
import interisland.federation.Federation;
import interisland.federation.Party;
import java.util.Collection;
import java.util.List;

/**
 * The doubt of a restored island whether it knows every site of a fleet. Sites take headquarters'
 * word that a suffix is nobody's, and a zone list's word that no site's suffix lies below. So such
 * an island gives neither until its <em>witnesses</em> have returned all their statements. The
 * store's owner owns it.
 */
final class ForgottenJoins {
  /** An empty row, which is there while the doubt lasts. */
  private static final byte[] KEY = Keyspace.DIRECTORY.key(18).toBytes();

  private final FederationState directory;
  private boolean awaited;

  ForgottenJoins(FederationState directory) {
    this.directory = directory;
    awaited = directory.store.get(KEY) != null;
  }

  boolean areAwaited() {
    return awaited;
  }

  /** Whether this island is a headquarters, or holds the suffix above a site of a fleet. */
  boolean wouldMatter() {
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

  void await() {
    awaited = true;
    directory.store.put(KEY, new byte[0]);
  }

  /** Any one of these may have been out of reach at a join, so all must be heard. */
  List<String> witnesses(Collection<String> neighbours) {
    if (directory.isAuthority(directory.self)) {
      List<String> keepers =
          directory.briefings.keepers().stream().filter(neighbours::contains).toList();
      if (!keepers.isEmpty()) {
        return keepers;
      }
    }
    List<String> authorities = neighbours.stream().filter(directory::isAuthority).toList();
    return authorities.isEmpty() ? List.copyOf(neighbours) : authorities;
  }

  /** Ends the doubt, and tells the sites what it held back. */
  void returned() {
    awaited = false;
    directory.store.delete(KEY);
    directory.briefings.oweVacancies();
  }

  void showAlarm(List<String> unheard) {
    if (unheard.isEmpty()) {
      directory.alarms.clear(AlarmKind.AWAITS_JOINS, directory.self);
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
